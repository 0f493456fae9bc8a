//! Backdating, refreshes, sources and exported snapshots keep their guarantees within the bounds,
//! and break them without any of their rules.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};
use understudy_model::isolation::past::{Guarantee, Past, Rule};

#[test]
fn every_guarantee_holds() {
    for statements in [&[4, 3][..], &[2, 1, 1]] {
        let checker = Past { statements, without: None }.checker().threads(4);
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{statements:?} statements: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_rule_is_needed() {
    use Guarantee::*;
    use Rule::*;
    for (rule, guarantee) in [
        (DeclareReads, ThePastStays),
        (DeclareSources, ThePastStays),
        (ValidateWrittenSources, Serializable),
        (NoteReadsThroughViews, Serializable),
        (ValidateRefreshesThatAreActedOn, Serializable),
        (CountWritesToNewStorage, Serializable),
        (ValidateRefreshesBesideWriters, NoCycleThroughAView),
        (NeverBackdatePastARefresh, NoCycleThroughAView),
        (ValidateRefreshesAfterWrites, NoCycleThroughAView),
        (CountDecisiveSourcesAsUsed, NoCycleThroughAView),
        (FixExportedSnapshots, OneSharedSnapshot),
        (NeverBackdateExporters, OneSharedSnapshot),
    ] {
        let broken = HasDiscoveries::AnyOf(BTreeSet::from([guarantee.name()]));
        let statements: &[u8] = if guarantee == ThePastStays { &[2, 1, 1] } else { &[4, 2] };
        let model = Past { statements, without: Some(rule) };
        let checker = model.checker().finish_when(broken).spawn_bfs().join();
        let race =
            checker.discovery(guarantee.name()).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}, not {guarantee:?}: {:?}", race.into_actions());
    }
}
