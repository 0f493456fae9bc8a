//! What packet loss does to one TCP connection.
//!
//! TCP hides a lost packet by sending it again, after a timeout that doubles each time. So the
//! program above sees no loss at all. It sees a connection that is mostly prompt, often stalls for
//! a fraction of a second, and now and then breaks. That mixture is what misleads a failure
//! detector, and neither a cut nor a uniform delay resembles it.

use std::time::Duration;

use tokio::time::Instant;

use super::Dice;

/// Linux's first retransmission timeout, for data on a fast network and for a SYN.
const DATA_TIMEOUT: Duration = Duration::from_millis(200);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// As the real network's sockets are set: how long data, and a SYN, may go unacknowledged.
pub const DATA_LIMIT: Duration = Duration::from_secs(2);
const SYN_LIMIT: Duration = Duration::from_secs(3);
/// The round trips of a TLS handshake.
const HANDSHAKE_ROUND_TRIPS: usize = 2;

/// The share of packets that are lost, in the direction of a message and in the opposite one.
#[derive(Clone, Copy)]
pub struct Loss {
    pub forward_percent: u64,
    pub backward_percent: u64,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Request,
    Reply,
}

/// The state of the connection between a caller and one service. It is reopened when it breaks.
#[derive(Default)]
pub struct Connection {
    /// For each direction, when the data that is being retransmitted will arrive.
    stalled_until: [Option<Instant>; 2],
    /// When the connection breaks or last broke. It is `None` again once it has been reopened.
    breaks_at: Option<Instant>,
}

/// When a message arrives, or else when its sender learns that the connection has broken.
pub type Delivery = Result<Instant, Instant>;

impl Connection {
    /// Decides the fate of a message that is sent now.
    pub fn send(&mut self, dice: &Dice, direction: Direction, loss: Loss) -> Delivery {
        let now = Instant::now();
        let stalled_until = &mut self.stalled_until[direction as usize];
        // A stream keeps its order, and whatever queues during a stall travels with the next
        // retransmission.
        let queued_behind = stalled_until.filter(|until| *until > now);
        let mut start = now;
        match (self.breaks_at, direction) {
            (Some(at), _) if at > now => {
                return queued_behind.filter(|until| *until < at).ok_or(at);
            }
            (Some(_), Direction::Reply) => return Err(now),
            (Some(_), Direction::Request) => {
                let opening = time_to_open(dice, loss);
                self.breaks_at = opening.err().map(|after| now + after);
                start += opening.map_err(|after| now + after)?;
            }
            (None, _) if queued_behind.is_some() => return Ok(queued_behind.unwrap_or(now)),
            (None, _) => {}
        }
        let sent = transmit(dice, loss, DATA_TIMEOUT, DATA_LIMIT);
        if sent.acknowledged_after.is_none() {
            self.breaks_at = Some(start + DATA_LIMIT);
        }
        *stalled_until = sent.arrives_after.map(|after| start + after);
        stalled_until.ok_or(start + DATA_LIMIT)
    }
}

/// How long it takes to open a connection, or to fail to.
fn time_to_open(dice: &Dice, loss: Loss) -> Result<Duration, Duration> {
    let mut spent =
        transmit(dice, loss, SYN_TIMEOUT, SYN_LIMIT).acknowledged_after.ok_or(SYN_LIMIT)?;
    for _ in 0..HANDSHAKE_ROUND_TRIPS {
        let round_trip = transmit(dice, loss, DATA_TIMEOUT, DATA_LIMIT).acknowledged_after;
        spent += round_trip.ok_or(spent + DATA_LIMIT)?;
    }
    Ok(spent)
}

struct Transmission {
    arrives_after: Option<Duration>,
    acknowledged_after: Option<Duration>,
}

/// Sends one packet until it is acknowledged, or until `limit`.
fn transmit(dice: &Dice, loss: Loss, mut timeout: Duration, limit: Duration) -> Transmission {
    let (mut elapsed, mut arrives_after) = (Duration::ZERO, None);
    while elapsed < limit {
        if dice.roll(1..=100) > loss.forward_percent {
            arrives_after.get_or_insert(elapsed);
            if dice.roll(1..=100) > loss.backward_percent {
                return Transmission { arrives_after, acknowledged_after: Some(elapsed) };
            }
        }
        elapsed += timeout;
        timeout *= 2;
    }
    Transmission { arrives_after, acknowledged_after: None }
}
