//! The design keeps its promises in every state within the bounds, and breaks one without any of
//! its rules.
//!
//! With `--nocapture` the tests print the sizes of the searches, and the steps of each race.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};
use understudy_model::{Bounds, Design, Promise, Rule, Second};

const THREADS: usize = 4;

const REJOIN: Bounds =
    Bounds { second: Second::Reader, epochs: 3, crashes: 1, third_worker_losses: 0 };
const COLD_START: Bounds =
    Bounds { second: Second::Reader, epochs: 2, crashes: 2, third_worker_losses: 0 };
const THIRD_WORKER: Bounds =
    Bounds { second: Second::Reader, epochs: 2, crashes: 1, third_worker_losses: 1 };
const RIVALS: Bounds =
    Bounds { second: Second::Rival, epochs: 1, crashes: 1, third_worker_losses: 0 };

fn keeps_every_promise(bounds: Bounds) {
    let checker = Design { bounds, without: None }.checker().threads(THREADS);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    for promise in Promise::ALL {
        assert_eq!(
            checker.discovery(promise.name()).map(|path| path.into_actions()),
            None,
            "{promise:?}"
        );
    }
    checker.assert_properties();
}

#[test]
fn a_crash_a_failover_a_rejoin_and_a_handback() {
    keeps_every_promise(REJOIN);
}

#[test]
fn both_copies_restart() {
    keeps_every_promise(COLD_START);
}

#[test]
fn a_copy_restarts_and_the_third_worker_changes() {
    keeps_every_promise(THIRD_WORKER);
}

#[test]
fn two_rivals_race_through_a_failover() {
    keeps_every_promise(RIVALS);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn wider_bounds() {
    keeps_every_promise(Bounds { crashes: 2, ..REJOIN });
    keeps_every_promise(Bounds { epochs: 4, ..REJOIN });
    keeps_every_promise(Bounds { epochs: 3, ..THIRD_WORKER });
    keeps_every_promise(Bounds { crashes: 2, ..THIRD_WORKER });
    keeps_every_promise(Bounds { epochs: 2, ..RIVALS });
}

#[test]
fn every_rule_is_needed() {
    use Promise::*;
    use Rule::*;
    let races = [
        (StandbySyncsFirst, REJOIN, Durable),
        (RejectOldEpochs, REJOIN, Serializable),
        (RemovalComesFirst, REJOIN, Durable),
        (PrepareBeforeTimestamp, REJOIN, Serializable),
        (SyncWhatWasDeferred, REJOIN, Durable),
        (ReceiptsAreNoPrepares, REJOIN, Durable),
        (CheckReads, RIVALS, Serializable),
        (ReadInTheStampsEpoch, RIVALS, Serializable),
        (StampInTheLog, REJOIN, Serializable),
        (SnapshotsBringCommits, REJOIN, Serializable),
        (WaitForUndecidedStamps, RIVALS, Serializable),
        (ListsBringTheMap, REJOIN, Serializable),
        (FirstOutcomeStands, REJOIN, Serializable),
        (LogEveryAbort, REJOIN, Serializable),
        (ForgetLast, REJOIN, Serializable),
        (ConfirmBeforeAborting, REJOIN, Serializable),
        (RestartsAreStale, REJOIN, CaughtUp),
        (ClaimsReachTheRecord, REJOIN, Durable),
        (RecordPrepares, REJOIN, Durable),
        (RecordSettlements, REJOIN, Serializable),
        (RefuseLostPositions, REJOIN, Durable),
        (ThirdWorkerKeepsTheRecord, REJOIN, Available),
        (FenceTheSurvivor, REJOIN, CaughtUp),
        (TruncateBeforeTakeover, REJOIN, Available),
        (DropDivergedTails, REJOIN, CaughtUp),
        (CatchUpCarriesPrepares, REJOIN, Serializable),
        (CatchUpBeforePromotion, REJOIN, CaughtUp),
        (WaitOnceAsked, REJOIN, Durable),
        (CompareEpochs, REJOIN, Serializable),
    ];
    for (rule, bounds, promise) in races {
        let broken = HasDiscoveries::AnyOf(BTreeSet::from([promise.name()]));
        let checker =
            Design { bounds, without: Some(rule) }.checker().finish_when(broken).spawn_bfs().join();
        let race =
            checker.discovery(promise.name()).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        let steps = race.into_actions();
        println!("without {rule:?}, not {promise:?} after {} steps: {steps:?}", steps.len());
    }
}
