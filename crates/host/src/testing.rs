//! The two marks that production code carries for the simulator's sake.
//!
//! A *planted bug* is a deliberate defect that only tests can turn on, to show that the checks
//! catch it. A *probe* marks a rare path, so that the simulator can prove that it was reached.

/// A deliberate violation of a promise. See [`Host::planted`](crate::Host::planted).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AcknowledgeBeforeFallbackSyncs,
    /// A delete takes whole segments, though some of their rows lie outside its range.
    DeleteAnySegment,
    /// A purge leaves the checkpoints that it finds, and so the log after them.
    PurgeOnlyFiles,
    /// A reader takes a view's groups as they were kept, though it sees other rows.
    TrustKeptGroups,
    /// A stale copy answers reads.
    ServeBeforeCatchUp,
    /// A returning copy follows the log from where it joined, without what it had missed.
    SkipBacklog,
    SkipReadCheck,
    /// A worker asks after a late node as if no other did.
    IgnoreHealthBudget,
    SkipOneUndo,
    AcceptOldEpoch,
    /// A snapshot moves forward, and its view of the catalog stays behind.
    KeepOldCatalog,
    /// An addition is tested on the committed row alone, as if no other were pending.
    SkipEscrowTest,
    /// An addition does not wait for a lock on its row.
    AddPastLocks,
    /// Of the operations that come together, only those on the first table heed key locks.
    CheckLocksOfFirstTable,
    /// Operations that are sent again are answered as if all had changed a row.
    ForgetSkippedOperations,
    /// A standby's word that it has a statement counts as a prepare.
    CommitOnReceipts,
    /// A standby answers for a statement with the counts of the one before.
    ReceiptForEarlierRequest,
    /// A primary's late answer to one statement counts as the prepare of the next.
    PrepareByEarlierAnswer,
    /// A lock on a row does not wait for the additions to it.
    LockPastAdditions,
    /// A range lock does not keep out new rows and additions that are sent as operations.
    OperatePastRanges,
    /// A reader does not add the amounts that the stored versions lack.
    SkipPendingAmounts,
    /// A statement that is sent as operations finds newer rows, and the snapshot stays behind.
    KeepSnapshotOnAdding,
    /// A transaction commits its addition although it has left the queue for that row's lock.
    CommitOutOfTurn,
    /// A provisional snapshot is not moved to the transaction's own timestamp.
    KeepProvisionalSnapshot,
    /// A writer does not abort the prepared transactions that have read its rows.
    IgnoreReadSets,
    /// A search for deadlock stops at the blockers, even if others are waiting for the searcher.
    SearchOneStep,
    /// A waiter in a crowd rests on, although a search for deadlock has asked about it.
    RestThroughSearches,
    /// Any lock of keys counts as an insert, so an insert can be backdated to before it.
    LockLikeAnInsert,
    /// An insert that is rolled back does not count as a read of its keys.
    HideVacatedKeys,
    /// A transaction reads a copy that it has made and writes, and the sources are not validated.
    ActOnUnvalidatedCopy,
    /// Sources that are to be read as of the start are read at a snapshot that has moved.
    MoveSourcesAlong,
    /// A transaction writes a table that it has read as a source, without validating those reads.
    WriteUnvalidatedSource,
    /// Readers do not declare their reads, so a commit can be backdated to before one that missed
    /// it.
    HideReads,
    /// A last copy does not wait for the third worker, so an evicted copy may take over without its
    /// commits.
    AcknowledgeBeforeThirdCopy,
    /// A last copy whose missed-change record has outgrown its budget commits to its own disk
    /// alone.
    CommitAlonePastBudget,
    /// A survivor that hears no worker on another machine takes one on its own as the third worker.
    ThirdCopyOnOwnMachine,
    /// A third worker that has restarted takes its records and their files to be whole.
    TrustStoredRecord,
    /// A commit leaves the council's list before its slices have logged it.
    UnlistBeforeSettling,
    /// A reader does not wait for a transaction that is validating at an earlier timestamp.
    IgnoreUndecidedStamps,
    /// A stale copy is made current wherever its log ends.
    TrustAnyDisk,
    /// A restarted copy claims its slice although it lacks files that its state names.
    ClaimWithoutFiles,
    /// No third worker is asked for a file that is damaged on the only current copy.
    RepairFromPeerOnly,
    /// The council answers a node whatever that has seen, and whichever system it belongs to.
    TrustAnyCouncil,
    /// A commit does not name the positions of its writes.
    CommitWithoutPositions,
    /// A report of settled commits does not name the positions of the settlements.
    SettleWithoutPositions,
    /// An entry is committed once the standby has it in memory.
    AcknowledgeWhatFallbackReceived,
    /// A copy takes "no commit on record" for an abort, although it may have been deposed.
    AbortWithoutConfirming,
    /// A transaction reads its own writes without making sure that they are still there.
    ReadUnrecordedWrites,
    /// A slice takes a request although it has lost the transaction's earlier ones.
    IgnoreLostRequests,
    /// A slice takes a request of a transaction that is over.
    AcceptLateRequests,
    /// A third worker goes on taking a survivor's entries after agreeing to a takeover.
    SkipFence,
    /// A copy acknowledges a sync although its epoch has ended meanwhile.
    AcknowledgeAcrossEpochs,
    /// The council's members go on hearing one that was absent from another's recovery.
    HearAbsentMembers,
    /// The council's members go on hearing one that has been made again on another machine.
    HearFormerMember,
    /// A worker may register from a seat that it has left.
    RegisterAtAnySeat,
    /// A moved worker's former directory is deleted before its slices have two copies.
    ReleaseFormerSeatEarly,
    /// A former directory is deleted although no current copy has been shown to have its files.
    DeleteFormerFilesUnread,
    /// A former directory is deleted whatever it keeps as a third worker.
    DeleteFormerRecord,
    /// Two members hear each other although they have a third at different addresses.
    HearOtherMembership,
    /// A moved worker becomes current for one of the two slices that it shares with a peer.
    PromoteHalfOfAPair,
    /// A file that is copied ahead of a move has its name before it is complete.
    SeedUnderFinalName,
    /// A commit does not wait for a copy that was evicted before its gateway heard of the decision.
    ExcuseByLaterMap,
    /// The council answers for a time of day although a commit may yet be dated before it.
    AnswerOpenTime,
    /// A member that leads again logs an entry which it had prepared in an earlier tenure.
    LogForEndedTenure,
    /// A leader lowers the retention of history to its own, whatever the other members have.
    LowerRetentionAlone,
    /// A worker gives up history for its own undo budget, although the council's is larger.
    CutHistoryAlone,
    /// A worker that cannot reach the council fails the request of a node that can.
    RelayCouncilOutage,
    /// A read of the past allows for backdated commits before it has ended its table's
    /// reservations.
    CorrectBeforeDeclaring,
    /// A snapshot is dated as if only the leader's latest entry could be under way.
    ForgetEarlierEntries,
    /// Operations whose sync was deferred count as prepared.
    CommitDeferredSync,
    /// Their positions are recorded for a read, although they may not be durable.
    RecordDeferredSync,
}

impl Bug {
    pub const ALL: &[Bug] = &[
        Bug::AcknowledgeBeforeFallbackSyncs,
        Bug::ServeBeforeCatchUp,
        Bug::SkipBacklog,
        Bug::SkipReadCheck,
        Bug::IgnoreHealthBudget,
        Bug::SkipOneUndo,
        Bug::TrustKeptGroups,
        Bug::AcceptOldEpoch,
        Bug::KeepOldCatalog,
        Bug::SkipEscrowTest,
        Bug::AddPastLocks,
        Bug::CheckLocksOfFirstTable,
        Bug::ForgetSkippedOperations,
        Bug::CommitOnReceipts,
        Bug::ReceiptForEarlierRequest,
        Bug::PrepareByEarlierAnswer,
        Bug::LockPastAdditions,
        Bug::OperatePastRanges,
        Bug::SkipPendingAmounts,
        Bug::KeepSnapshotOnAdding,
        Bug::CommitOutOfTurn,
        Bug::KeepProvisionalSnapshot,
        Bug::IgnoreReadSets,
        Bug::SearchOneStep,
        Bug::RestThroughSearches,
        Bug::LockLikeAnInsert,
        Bug::HideVacatedKeys,
        Bug::ActOnUnvalidatedCopy,
        Bug::MoveSourcesAlong,
        Bug::WriteUnvalidatedSource,
        Bug::HideReads,
        Bug::AcknowledgeBeforeThirdCopy,
        Bug::CommitAlonePastBudget,
        Bug::ThirdCopyOnOwnMachine,
        Bug::TrustStoredRecord,
        Bug::UnlistBeforeSettling,
        Bug::IgnoreUndecidedStamps,
        Bug::TrustAnyDisk,
        Bug::ClaimWithoutFiles,
        Bug::RepairFromPeerOnly,
        Bug::TrustAnyCouncil,
        Bug::CommitWithoutPositions,
        Bug::SettleWithoutPositions,
        Bug::AcknowledgeWhatFallbackReceived,
        Bug::AbortWithoutConfirming,
        Bug::ReadUnrecordedWrites,
        Bug::IgnoreLostRequests,
        Bug::AcceptLateRequests,
        Bug::SkipFence,
        Bug::AcknowledgeAcrossEpochs,
        Bug::HearAbsentMembers,
        Bug::HearFormerMember,
        Bug::RegisterAtAnySeat,
        Bug::ReleaseFormerSeatEarly,
        Bug::DeleteFormerFilesUnread,
        Bug::DeleteFormerRecord,
        Bug::HearOtherMembership,
        Bug::PromoteHalfOfAPair,
        Bug::SeedUnderFinalName,
        Bug::ExcuseByLaterMap,
        Bug::AnswerOpenTime,
        Bug::LogForEndedTenure,
        Bug::LowerRetentionAlone,
        Bug::CutHistoryAlone,
        Bug::RelayCouncilOutage,
        Bug::CorrectBeforeDeclaring,
        Bug::ForgetEarlierEntries,
        Bug::CommitDeferredSync,
        Bug::RecordDeferredSync,
    ];
}

/// Marks a rare path, so that the simulator can show that it ran. It may name the file that the
/// path is about.
#[macro_export]
macro_rules! probe {
    ($name:literal) => {
        $crate::note_probe($name, None)
    };
    ($name:literal, $file:expr) => {
        $crate::note_probe($name, Some($file))
    };
}

#[doc(hidden)]
pub fn note_probe(name: &'static str, file: Option<&str>) {
    tracing::debug!(probe = name, file);
}
