//! Changes of roles: a copy asks, the council compares and swaps, and each copy hears of it when it
//! does.

use crate::log::{Position, Record};
use crate::state::{Gap, Gate, PrimaryState, Request, Role, Roles, Side, State};
use crate::{Design, Rule, Taken, require};

impl Design {
    /// This is also how a primary withdraws any other request: whichever is swapped first ends the
    /// epoch.
    pub(crate) fn ask_to_serve_alone(&self, state: &mut State, side: Side) -> Taken {
        let copy = state[side];
        let is_fenced = copy.roles.epoch < state.third_worker.fenced_below;
        require(
            copy.is_current()
                && (copy.roles.standby.is_some()
                    || copy.primary_state.gate != Gate::Open
                    || is_fenced),
        )?;
        self.ask(state, side, Roles { acting: copy.member, standby: None, ..copy.roles })
    }

    pub(crate) fn ask_to_hand_back(&self, state: &mut State, side: Side) -> Taken {
        let copy = state[side];
        require(
            side == Side::Fallback
                && copy.role == Role::Acting
                && copy.primary_state.gate == Gate::Open,
        )?;
        require(copy.primary_state.replicated == copy.length() && state.commit_index == copy.log)?;
        state[side].primary_state.gate = Gate::AskedToHandBack;
        let (acting, standby) = (copy.roles.standby?, Some(copy.member));
        self.ask(state, side, Roles { acting, standby, ..copy.roles })
    }

    /// A third worker may be replaced although it lives, so the old one is lost only once this is
    /// swapped.
    pub(crate) fn ask_for_new_third_worker(&self, state: &mut State, side: Side) -> Taken {
        let Roles { standby, third_worker, .. } = state[side].roles;
        require(state[side].role == Role::Acting && standby.is_none())?;
        require(third_worker < self.bounds.third_worker_losses)?;
        self.ask(state, side, Roles { third_worker: third_worker + 1, ..state[side].roles })
    }

    /// Asks for `roles` in the epoch after theirs.
    pub(crate) fn ask(&self, state: &mut State, from: Side, roles: Roles) -> Taken {
        let claim = (!state[from].is_current()).then(|| state[from].log.end());
        let request = Request { from, roles: Roles { epoch: roles.epoch + 1, ..roles }, claim };
        if let Err(place) = state.requests.binary_search(&request) {
            let (before, after) = state.requests.split_at(place);
            state.requests = before.iter().chain([&request]).chain(after).copied().collect();
        }
        self.drop_hopeless_requests(state);
        Some(())
    }

    pub(crate) fn swap(&self, state: &mut State, nth: usize) -> Taken {
        let request = *state.requests.get(nth)?;
        state.requests = state.requests.iter().copied().filter(|other| *other != request).collect();
        state.roles = Roles { epoch: state.roles.epoch + 1, ..request.roles };
        if let Some(kept) = request.claim {
            state.gaps.push(Gap { kept, resumed: state.roles.epoch });
        }
        if state.roles.third_worker > state.third_worker.number {
            state.replace_third_worker();
        }
        self.drop_hopeless_requests(state);
        Some(())
    }

    /// The council's comparisons. A request that fails one fails it for ever, so it need not wait
    /// its turn.
    pub(crate) fn drop_hopeless_requests(&self, state: &mut State) {
        let is_recent = |last: Position| {
            last >= state.recorded.end() || !self.keeps(Rule::ClaimsReachTheRecord)
        };
        let may_succeed = |Request { from, roles, claim }: &Request| {
            let is_entitled =
                state.roles.names(*from) || (roles.acting.side == *from && roles.standby.is_none());
            let current = roles.epoch == state.roles.epoch + 1 && is_entitled;
            (current || !self.keeps(Rule::CompareEpochs))
                && claim.is_none_or(is_recent)
                && roles.copies().all(|copy| copy == state[copy.side].member)
        };
        state.requests = state.requests.iter().copied().filter(may_succeed).collect();
    }

    pub(crate) fn hear_from_council(&self, state: &mut State, side: Side) -> Taken {
        let (roles, copy) = (state.roles, &mut state[side]);
        require(roles.epoch > copy.roles.epoch)?;
        copy.roles = roles;
        if roles.acting != copy.member {
            copy.role =
                if roles.standby == Some(copy.member) { Role::Standby } else { Role::Stale };
            copy.primary_state = PrimaryState::default();
        } else if copy.role == Role::Acting {
            let acknowledged = roles.standby.map_or(0, |_| copy.primary_state.acknowledged);
            copy.primary_state = PrimaryState {
                gate: Gate::Open,
                follower: roles.standby,
                acknowledged,
                ..copy.primary_state
            };
        } else {
            copy.role = Role::Acting;
            copy.append(Record::Blank);
            let (replicated, opening) = (copy.synced, copy.length());
            copy.primary_state = PrimaryState {
                follower: roles.standby,
                replicated,
                opening,
                ..PrimaryState::default()
            };
        }
        Some(())
    }
}
