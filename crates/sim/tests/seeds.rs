//! The simulator's own runs: a few hundred seeds, the planted bugs, and replay.

use understudy_sim::{
    Bug, FIRST_DAMAGE_SEED, FIRST_ERASURE_SEED, FIRST_HEALING_BESIDE_DAMAGE_SEED,
    FIRST_HEALING_SEED, FIRST_INTERRUPTED_HEALING_SEED, FIRST_INTERRUPTED_RESIZING_SEED,
    FIRST_LOSSY_SEED, FIRST_RESIZING_SEED, FIRST_SMALL_BUDGET_SEED, FIRST_STALE_LIST_SEED,
    FIRST_VIEW_SEED, FIRST_WEAK_THIRD_COPY_SEED, FIRST_WRONG_EVICTION_SEED, Violation, simulate,
    specimens, sweep,
};

const SEEDS: u64 = 400;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_seed_keeps_every_promise_and_the_rare_paths_run() {
    let totals = sweep(0..SEEDS, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    let missed: Vec<_> = include_str!("rare_paths.txt")
        .lines()
        .filter(|name| !totals.counts.contains_key(*name))
        .collect();
    assert!(missed.is_empty(), "no seed reached {missed:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        // On another thread, whose hash maps are seeded differently.
        let again = std::thread::spawn(move || simulate(seed, None));
        let (first, again) = (simulate(seed, None), again.join().unwrap());
        assert_eq!((first.trace, first.counts), (again.trace, again.counts), "seed {seed}");
    }
}

#[test]
fn a_seed_sends_and_writes_the_same_bytes_every_time() {
    let again = std::thread::spawn(|| specimens(0..2));
    assert!(specimens(0..2) == again.join().unwrap());
}

/// A planted bug must be caught by what clients saw. An assertion or a stall that it sets off does
/// not count.
fn catches(bug: Bug) {
    catches_as(0, bug, |it| matches!(it, Violation::WrongAnswer(_) | Violation::Cycle(_)));
}

fn catches_as(first_seed: u64, bug: Bug, is_wrong: fn(&Violation) -> bool) {
    let totals = sweep(first_seed..first_seed + 5 * SEEDS, cores() / 4 + 1, Some(bug), |report| {
        !report.verdict.as_ref().is_err_and(is_wrong)
    });
    assert!(
        totals.failures.values().any(is_wrong),
        "{bug:?} was not seen by a client: {:#?}",
        totals.failures
    );
}

#[test]
fn catches_acknowledging_before_the_fallback_syncs() {
    catches(Bug::AcknowledgeBeforeFallbackSyncs);
}

#[test]
fn catches_serving_before_catch_up() {
    catches(Bug::ServeBeforeCatchUp);
}

#[test]
fn catches_skipping_the_read_check() {
    catches(Bug::SkipReadCheck);
}

#[test]
fn catches_backdating_a_commit_past_a_read() {
    catches(Bug::HideReads);
}

#[test]
fn catches_answering_for_a_time_before_it_is_final() {
    catches(Bug::AnswerOpenTime);
}

#[test]
fn catches_backdating_a_commit_past_a_planned_read_of_the_past() {
    catches(Bug::CorrectBeforeDeclaring);
}

#[test]
fn catches_writing_a_source_whose_reads_are_not_validated() {
    catches(Bug::WriteUnvalidatedSource);
}

#[test]
fn catches_sources_that_move_with_the_snapshot() {
    catches(Bug::MoveSourcesAlong);
}

#[test]
fn catches_acting_on_a_copy_whose_sources_are_not_validated() {
    catches(Bug::ActOnUnvalidatedCopy);
}

#[test]
fn catches_backdating_an_insert_past_a_lock_of_its_key() {
    catches(Bug::LockLikeAnInsert);
}

#[test]
fn catches_backdating_an_insert_past_one_of_its_key_that_was_rolled_back() {
    catches(Bug::HideVacatedKeys);
}

#[test]
fn catches_deleting_a_segment_that_is_not_wholly_in_range() {
    catches(Bug::DeleteAnySegment);
}

#[test]
fn catches_skipping_one_undo() {
    catches(Bug::SkipOneUndo);
}

#[test]
fn catches_accepting_an_old_epoch() {
    catches(Bug::AcceptOldEpoch);
}

#[test]
fn catches_a_catalog_that_stays_behind_the_snapshot() {
    catches(Bug::KeepOldCatalog);
}

#[test]
fn catches_unlisting_a_commit_before_it_is_settled() {
    catches(Bug::UnlistBeforeSettling);
}

#[test]
fn catches_reading_past_an_undecided_stamp() {
    catches(Bug::IgnoreUndecidedStamps);
}

#[test]
fn catches_admitting_an_addition_that_others_may_make_fail() {
    catches(Bug::SkipEscrowTest);
}

#[test]
fn catches_adding_to_a_locked_row() {
    catches(Bug::AddPastLocks);
}

#[test]
fn catches_adding_to_a_locked_row_of_a_later_table() {
    catches(Bug::CheckLocksOfFirstTable);
}

#[test]
fn catches_miscounting_statements_that_are_sent_again_together() {
    catches(Bug::ForgetSkippedOperations);
}

#[test]
fn catches_taking_a_standbys_receipt_for_a_prepare() {
    catches(Bug::CommitOnReceipts);
}

#[test]
fn catches_a_receipt_with_the_counts_of_an_earlier_statement() {
    catches(Bug::ReceiptForEarlierRequest);
}

#[test]
fn catches_locking_a_row_with_pending_additions() {
    catches(Bug::LockPastAdditions);
}

#[test]
fn catches_inserting_or_adding_inside_a_locked_range() {
    catches(Bug::OperatePastRanges);
}

#[test]
fn catches_a_reader_that_skips_pending_amounts() {
    catches(Bug::SkipPendingAmounts);
}

#[test]
fn catches_a_snapshot_that_stays_behind_an_addition() {
    catches(Bug::KeepSnapshotOnAdding);
}

#[test]
fn catches_committing_an_addition_out_of_turn() {
    catches(Bug::CommitOutOfTurn);
}

#[test]
fn catches_trusting_any_disk() {
    catches(Bug::TrustAnyDisk);
}

#[test]
fn catches_trusting_any_council() {
    catches(Bug::TrustAnyCouncil);
}

/// The test above may be satisfied by a council that has gone back, and never meet this fault.
#[test]
fn catches_admitting_a_worker_on_another_systems_directory() {
    fn is_overwritten(violation: &Violation) -> bool {
        matches!(violation, Violation::Panic(why) if why.contains("another system's directory"))
    }
    catches_as(0, Bug::TrustAnyCouncil, is_overwritten);
}

#[test]
fn catches_a_commit_that_names_no_positions() {
    catches(Bug::CommitWithoutPositions);
}

#[test]
fn catches_a_settlement_whose_position_is_not_recorded() {
    catches(Bug::SettleWithoutPositions);
}

#[test]
fn catches_keeping_a_provisional_snapshot() {
    catches(Bug::KeepProvisionalSnapshot);
}

#[test]
fn catches_ignoring_a_read_set() {
    catches(Bug::IgnoreReadSets);
}

#[test]
fn an_incremental_view_equals_its_table_under_every_fault() {
    let totals = sweep(FIRST_VIEW_SEED..FIRST_VIEW_SEED + 24, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "probes: a rollup has rows that the reader does not see",
        "probes: a rollup lacks rows that the reader sees",
        "probes: a rollup outlives its worker's restart",
        "probes: a rollup's file is made ahead of its readers",
        "probes: a rollup's file is lost or fails its checksum",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

#[test]
fn an_erasure_leaves_no_row_and_costs_no_commit_under_every_fault() {
    let totals = sweep(FIRST_ERASURE_SEED..FIRST_ERASURE_SEED + 40, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "clients: a row was erased",
        "probes: an erasure is taken up by another copy",
        "probes: worker: a part is rewritten for an erasure",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

#[test]
fn catches_an_erasure_that_leaves_the_log() {
    let is_wrong = |it: &Violation| it.to_string().contains("an erased row is left");
    catches_as(FIRST_ERASURE_SEED, Bug::PurgeOnlyFiles, is_wrong);
}

#[test]
fn catches_trusting_a_views_groups_for_other_rows() {
    let is_wrong = |violation: &Violation| matches!(violation, Violation::WrongAnswer(_));
    catches_as(FIRST_VIEW_SEED, Bug::TrustKeptGroups, is_wrong);
}

/// Before the council judged machines, two thirds of such seeds refused a request or lost a slice.
#[test]
fn a_lossy_machine_costs_no_row_and_no_request() {
    let totals = sweep(FIRST_LOSSY_SEED..FIRST_LOSSY_SEED + 40, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: a lossy machine is destroyed",
        "faults: a lossy machine loses power",
        "probes: a node finds that its own network is unsteady",
        "probes: council: a lossy leader hands over",
        "probes: council: a lossy machine is quarantined",
        "probes: council: a worker is released from quarantine",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
    let count = |name: &str| totals.counts.get(name).copied().unwrap_or(0);
    let wrong = count("lossy machine: rounds in which a healthy copy was evicted");
    assert!(wrong <= 1, "{wrong} rounds evicted a healthy copy");
}

#[test]
fn a_wrong_eviction_costs_no_row_and_no_request() {
    let totals =
        sweep(FIRST_WRONG_EVICTION_SEED..FIRST_WRONG_EVICTION_SEED + 32, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: a survivor is wrongly taken for lost",
        "probes: a diverged tail is truncated",
        "probes: a third worker backfills a missed-change record",
        "probes: a third worker stores a file",
        "probes: an evicted copy takes over",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

/// The council keeps an evicted copy that lacks a commit from answering, so what clients see of
/// this bug is a refusal. `a_survivors_commit_waits_for_the_third_worker` shows which.
#[test]
fn catches_acknowledging_before_the_third_worker_syncs() {
    let is_refusal = |violation: &Violation| matches!(violation, Violation::Refused(_));
    catches_as(FIRST_WRONG_EVICTION_SEED, Bug::AcknowledgeBeforeThirdCopy, is_refusal);
}

#[test]
fn a_small_budget_and_then_a_destroyed_survivor_cost_no_row_and_no_request() {
    let seeds = FIRST_SMALL_BUDGET_SEED..FIRST_SMALL_BUDGET_SEED + 32;
    let totals = sweep(seeds, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "probes: the missed-change record outgrows its budget",
        "probes: a third worker folds a record into a snapshot",
        "probes: a third worker carries a record's entries forward",
        "probes: an evicted copy takes a snapshot from a third worker",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

/// The council keeps the evicted copy from answering, so the lost commits show as a slice that
/// never comes back.
#[test]
fn catches_committing_to_one_disk_past_the_budget() {
    let is_lost = |violation: &Violation| matches!(violation, Violation::NoConvergence(_));
    catches_as(FIRST_SMALL_BUDGET_SEED, Bug::CommitAlonePastBudget, is_lost);
}

#[test]
fn damage_while_a_peer_is_away_or_catching_up_costs_no_row() {
    let totals = sweep(FIRST_DAMAGE_SEED..FIRST_DAMAGE_SEED + 32, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: damage during catch-up",
        "probes: a file is found on another holder",
        "probes: a restarted copy lacks files",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

/// Rows whose file is intact nowhere can never be read or compared again.
fn is_unreadable(violation: &Violation) -> bool {
    matches!(violation, Violation::NoConvergence(why) if why.contains("damaged"))
}

#[test]
fn catches_claiming_a_slice_without_its_files() {
    catches_as(FIRST_DAMAGE_SEED, Bug::ClaimWithoutFiles, is_unreadable);
}

#[test]
fn catches_asking_no_third_worker_for_a_damaged_file() {
    catches_as(FIRST_DAMAGE_SEED, Bug::RepairFromPeerOnly, is_unreadable);
}

#[test]
fn a_third_copy_that_is_undermined_costs_no_row_and_no_request() {
    let seeds = FIRST_WEAK_THIRD_COPY_SEED..FIRST_WEAK_THIRD_COPY_SEED + 16;
    let totals = sweep(seeds, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: a survivor's machine hears no other worker",
        "probes: a third worker reads a record back",
        "probes: a third worker finds a hole in a record",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

/// The council keeps the evicted copy from answering, so lost commits show as a slice that never
/// comes back.
fn never_comes_back(violation: &Violation) -> bool {
    matches!(violation, Violation::NoConvergence(why) if why.contains("is not serving"))
}

#[test]
fn catches_a_third_worker_on_the_survivors_machine() {
    catches_as(FIRST_WEAK_THIRD_COPY_SEED, Bug::ThirdCopyOnOwnMachine, never_comes_back);
}

#[test]
fn catches_trusting_a_record_that_was_found_on_the_disk() {
    catches_as(FIRST_WEAK_THIRD_COPY_SEED, Bug::TrustStoredRecord, never_comes_back);
}

#[test]
fn a_silent_machine_is_healed_and_costs_no_row_and_no_request() {
    let totals = sweep(FIRST_HEALING_SEED..FIRST_HEALING_SEED + 16, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: a machine is cut off",
        "faults: a machine is destroyed",
        "probes: council: a former seat is released",
        "probes: council: a message from or for another seat is ignored",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

#[test]
fn no_row_is_lost_whatever_fails_while_a_machine_is_healed() {
    let seeds = FIRST_INTERRUPTED_HEALING_SEED..FIRST_INTERRUPTED_HEALING_SEED + 24;
    let totals = sweep(seeds, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for path in [
        "faults: a source of a rebuild is destroyed",
        "faults: a storm while a machine is healed",
        "healing: a node goes back to a former directory",
        "probes: a rebuilt copy waits for the other of its pair",
    ] {
        assert!(totals.counts.contains_key(path), "no seed reached {path}");
    }
}

fn is_never_served_again(violation: &Violation) -> bool {
    matches!(violation, Violation::NoConvergence(why) if why.contains("with one down"))
}

#[test]
fn catches_deleting_a_former_directory_before_the_rebuild_has_ended() {
    catches_as(FIRST_INTERRUPTED_HEALING_SEED, Bug::ReleaseFormerSeatEarly, is_never_served_again);
}

#[test]
fn a_former_directory_repairs_the_files_that_only_it_has_intact() {
    let seeds = FIRST_HEALING_BESIDE_DAMAGE_SEED..FIRST_HEALING_BESIDE_DAMAGE_SEED + 16;
    let totals = sweep(seeds, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    assert!(totals.counts.contains_key("probes: a file is repaired from a former directory"));
}

#[test]
fn catches_deleting_a_former_directory_that_has_the_only_intact_file() {
    catches_as(FIRST_HEALING_BESIDE_DAMAGE_SEED, Bug::DeleteFormerFilesUnread, is_unreadable);
}

#[test]
fn catches_promoting_one_rebuilt_copy_of_a_pair() {
    catches_as(FIRST_INTERRUPTED_HEALING_SEED, Bug::PromoteHalfOfAPair, is_never_served_again);
}

#[test]
fn a_planned_move_costs_no_request_and_no_row_whatever_fails() {
    for (first, path) in [
        (FIRST_RESIZING_SEED, "faults: a copier dies"),
        (FIRST_INTERRUPTED_RESIZING_SEED, "faults: a peer of a moved worker is destroyed"),
    ] {
        let totals = sweep(first..first + 16, cores(), None, |_| true);
        assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
        for path in [path, "probes: catch-up takes seeded files"] {
            assert!(totals.counts.contains_key(path), "no seed reached {path}");
        }
    }
}

#[test]
fn catches_a_copier_that_names_a_file_before_it_is_complete() {
    catches_as(FIRST_INTERRUPTED_RESIZING_SEED, Bug::SeedUnderFinalName, is_unreadable);
}

#[test]
fn a_replaced_member_makes_no_majority_with_those_that_have_stale_lists() {
    let totals = sweep(FIRST_STALE_LIST_SEED..FIRST_STALE_LIST_SEED + 16, cores(), None, |_| true);
    assert!(totals.failures.is_empty(), "replay each with --seed: {:#?}", totals.failures);
    for way in ["through the log", "by the topology alone"] {
        assert!(totals.counts.contains_key(&format!("faults: a member is replaced {way}")));
    }
}

#[test]
fn catches_hearing_a_member_whose_list_is_stale() {
    catches_as(FIRST_STALE_LIST_SEED, Bug::HearOtherMembership, |it| {
        matches!(it, Violation::WrongAnswer(_) | Violation::Cycle(_))
    });
}
