//! Isolation holds for all transactions within the bounds, and breaks without any of its rules.
//!
//! With `--nocapture` the tests print the sizes of the searches, and the steps of each race.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};
use understudy_model::isolation::{Guarantee, Isolation, Rule};

const THREADS: usize = 4;

fn keeps_every_guarantee(statements: &'static [u8]) {
    let checker = Isolation { statements, without: None }.checker().threads(THREADS);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{statements:?} statements: {} states", checker.unique_state_count());
    for guarantee in Guarantee::ALL {
        let race = checker.discovery(guarantee.name()).map(|path| path.into_actions());
        assert_eq!(race, None, "{guarantee:?}");
    }
    checker.assert_properties();
}

#[test]
fn two_transactions_of_any_five_statements() {
    keeps_every_guarantee(&[5, 5]);
}

#[test]
fn three_transactions_of_any_two_statements() {
    keeps_every_guarantee(&[2, 2, 2]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn three_transactions_of_any_three_statements() {
    keeps_every_guarantee(&[3, 3, 3]);
}

#[test]
fn every_rule_is_needed() {
    use Guarantee::*;
    use Rule::*;
    let races = [
        (MoveTheCatalogToo, OneSnapshot),
        (ValidateBeforeMoving, OneSnapshot),
        (PrepareEverywhereFirst, OneSnapshot),
        (ValidateTheCatalog, Serializable),
        (InstallTheCatalogAtTheDecision, ReadersNeverWaitForDdl),
        (InstallTheCatalogAtTheDecision, NoHiddenDeadlock),
        (AwaitEarlierWriters, Serializable),
        (AbortInvalidatedReaders, Serializable),
        (ReportReadSetWaits, NoHiddenDeadlock),
    ];
    for (rule, guarantee) in races {
        let broken = HasDiscoveries::AnyOf(BTreeSet::from([guarantee.name()]));
        let model = Isolation { statements: &[3, 3], without: Some(rule) };
        let checker = model.checker().finish_when(broken).spawn_bfs().join();
        let race =
            checker.discovery(guarantee.name()).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        let steps = race.into_actions();
        println!("without {rule:?}, not {guarantee:?} after {} steps: {steps:?}", steps.len());
    }
}
