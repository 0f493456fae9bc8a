//! Awaiting many futures, of which nearly all are ready at once.

use std::pin::Pin;
use std::task::Poll;

use futures::future::{poll_fn, try_join_all};

/// As [`try_join_all`], which would give each future an allocation and a waker of its own. For the
/// view of a slice those cost about as much as opening it does.
pub(super) async fn try_join_mostly_ready<T, E, F: Future<Output = Result<T, E>>>(
    mut futures: impl ExactSizeIterator<Item = F>,
) -> Result<Vec<T>, E> {
    let (mut outputs, mut waiting) = (Vec::with_capacity(futures.len()), Vec::new());
    poll_fn(|context| {
        let mut spare = None::<Pin<Box<F>>>;
        for future in futures.by_ref() {
            let mut pinned = match spare.take() {
                Some(mut pinned) => {
                    pinned.set(future);
                    pinned
                }
                None => Box::pin(future),
            };
            match pinned.as_mut().poll(context) {
                Poll::Ready(output) => {
                    outputs.push(output?);
                    spare = Some(pinned);
                }
                Poll::Pending => waiting.push((outputs.len(), pinned)),
            }
        }
        Poll::Ready(Ok(()))
    })
    .await?;
    if waiting.is_empty() {
        return Ok(outputs);
    }
    // Each knows how many of the ready ones came before it.
    let (places, waiting): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
    let (mut ready, mut all) = (outputs.into_iter(), Vec::new());
    for (nth, (place, output)) in places.into_iter().zip(try_join_all(waiting).await?).enumerate() {
        all.extend(ready.by_ref().take(place + nth - all.len()));
        all.push(output);
    }
    all.extend(ready);
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn outputs_keep_their_order_whichever_futures_wait_or_fail() {
        for (waits, failing) in (0..64u32).flat_map(|waits| (0..=6).map(move |it| (waits, it))) {
            // Those that wait do so together, and end only if all of them are being polled.
            let together = &tokio::sync::Barrier::new(waits.count_ones() as usize);
            let future = |nth: u32| async move {
                if waits >> nth & 1 == 1 {
                    tokio::task::yield_now().await;
                    together.wait().await;
                }
                if nth == failing { Err(nth) } else { Ok(nth) }
            };
            let expected = if failing < 6 { Err(failing) } else { Ok(Vec::from_iter(0..6)) };
            assert_eq!(try_join_mostly_ready((0..6).map(future)).await, expected);
        }
    }
}
