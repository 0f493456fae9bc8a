//! A moved worker keeps its guarantees within the bounds, and breaks one without any of its rules.
//!
//! With `--nocapture` the tests print the size of the search, and the steps of each race.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};
use understudy_model::seats::{Guarantee, Rule, Seats};

const DESIGN: Seats = Seats { moves: 2, commits: 2, is_planned: false, without: None };
const PLANNED: Seats = Seats { commits: 1, is_planned: true, ..DESIGN };

#[test]
fn two_moves_keep_every_guarantee() {
    keeps_every_guarantee(DESIGN);
}

#[test]
fn a_planned_move_and_a_retreat_keep_every_guarantee() {
    keeps_every_guarantee(PLANNED);
}

fn keeps_every_guarantee(model: Seats) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    for guarantee in Guarantee::ALL {
        let race = checker.discovery(guarantee.name()).map(|path| path.into_actions());
        assert_eq!(race, None, "{guarantee:?}");
    }
}

#[test]
fn every_rule_is_needed() {
    use Guarantee::*;
    use Rule::*;
    let races = [
        (RegisterOnlyAtSeat, FormerNeverServes),
        (EndIncarnation, FormerNeverServes),
        (LeaveLastCopies, ServiceReturns),
        (KeepFormerDirectory, NoRowLost),
        (KeepRecord, ServiceReturns),
        (PromoteInPairs, ServiceReturns),
        (NameOnlyWholeSeeds, NoRowLost),
        (LeaveThirdWorkers, NoRowLost),
    ];
    for (rule, guarantee) in races {
        let broken = HasDiscoveries::AnyOf(BTreeSet::from([guarantee.name()]));
        let is_planned = matches!(rule, NameOnlyWholeSeeds | LeaveThirdWorkers);
        let model = Seats { without: Some(rule), ..if is_planned { PLANNED } else { DESIGN } };
        let checker = model.checker().finish_when(broken).spawn_bfs().join();
        let race =
            checker.discovery(guarantee.name()).unwrap_or_else(|| panic!("{rule:?} is not needed"));
        println!("without {rule:?}, not {guarantee:?}: {:?}", race.into_actions());
    }
}
