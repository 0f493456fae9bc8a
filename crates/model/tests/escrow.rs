//! Additions keep their guarantees within the bounds, and break one without any of their rules.
//!
//! With `--nocapture` the tests print the sizes of the searches, and the steps of each race.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};
use understudy_model::escrow::{Escrow, Guarantee, Rule};

fn keeps_every_guarantee(transactions: usize) {
    let checker = Escrow { transactions, without: None }.checker().threads(4);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{transactions} transactions: {} states", checker.unique_state_count());
    for guarantee in Guarantee::ALL {
        let race = checker.discovery(guarantee.name()).map(|path| path.into_actions());
        assert_eq!(race, None, "{guarantee:?}");
    }
}

#[test]
fn three_transactions() {
    keeps_every_guarantee(3);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn four_transactions() {
    keeps_every_guarantee(4);
}

#[test]
fn every_rule_is_needed() {
    use Guarantee::*;
    use Rule::*;
    let races = [
        (TestTheWorstCase, Serializable),
        (AdditionsWaitForLocks, Serializable),
        (LocksWaitForAdditions, Serializable),
        (WithdrawBeforeWaiting, NoDeadlock),
        (AddersQueueFirst, NoDeadlock),
        (PassQueuedAdders, NoDeadlock),
        (FinishTheLock, Serializable),
        (AddListedAmounts, ExactSnapshots),
        (FoldInOrder, ExactSnapshots),
        (RememberLateAdditions, ExactSnapshots),
    ];
    for (rule, guarantee) in races {
        let broken = HasDiscoveries::AnyOf(BTreeSet::from([guarantee.name()]));
        let model = Escrow { transactions: 2, without: Some(rule) };
        let checker = model.checker().finish_when(broken).spawn_bfs().join();
        let race =
            checker.discovery(guarantee.name()).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        let steps = race.into_actions();
        println!("without {rule:?}, not {guarantee:?} after {} steps: {steps:?}", steps.len());
    }
}
