//! The rules that the design rests on. The model can do without any one of them, and must then
//! fail.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An entry is committed only once the standby has synced it.
    StandbySyncsFirst,
    /// A copy acknowledges nothing to the primary of another epoch.
    RejectOldEpochs,
    /// A copy writes alone only after the council has recorded its peer's removal.
    RemovalComesFirst,
    /// A transaction is stamped only after the prepare is durable on both copies.
    PrepareBeforeTimestamp,
    /// Operations that were answered from both copies' memory are no prepare until they are synced.
    SyncWhatWasDeferred,
    /// Nor is the word of a standby that it has them. Only the primary's answer is.
    ReceiptsAreNoPrepares,
    /// Reads are checked at the commit timestamp.
    CheckReads,
    /// A read or a check is served only by a copy that has heard of the timestamp's epoch.
    ReadInTheStampsEpoch,
    /// A proposal is stamped when the council's log applies it, and not when it arrives.
    StampInTheLog,
    /// A snapshot comes with every commit below it that is not settled.
    SnapshotsBringCommits,
    /// A reader waits for a transaction that is listed as undecided.
    WaitForUndecidedStamps,
    /// A newer list comes with a newer map.
    ListsBringTheMap,
    /// The council does not commit what it has aborted.
    FirstOutcomeStands,
    /// The council records an abort before it tells anybody of it.
    LogEveryAbort,
    /// A commit is kept on record, and on the list, until its entry is committed on every
    /// participant.
    ForgetLast,
    /// A copy takes "no commit on record" for an abort only once it has proved that it still acts.
    ConfirmBeforeAborting,
    /// Being current belongs to an incarnation, so a restarted copy has no role.
    RestartsAreStale,
    /// The council refuses a claim whose log ends before the recorded position.
    ClaimsReachTheRecord,
    /// A transaction's timestamp is given together with the recording of its prepare.
    RecordPrepares,
    /// A commit is forgotten together with the recording of its settlement.
    RecordSettlements,
    /// The council refuses a position that an earlier claim has lost.
    RefuseLostPositions,
    /// While a slice has one copy, no entry is committed before the third worker has it.
    ThirdWorkerKeepsTheRecord,
    /// An evicted copy that takes over first ends the survivor's epoch at the third worker.
    FenceTheSurvivor,
    /// It gives up a tail that the survivor overwrote, so that the record leads on from its log.
    TruncateBeforeTakeover,
    /// A returner whose log is no prefix of the survivor's gives it up.
    DropDivergedTails,
    /// Catch-up carries prepared transactions, and not only committed rows.
    CatchUpCarriesPrepares,
    /// A returner is promoted only when it holds all that may have committed.
    CatchUpBeforePromotion,
    /// Having asked for a promotion, the survivor commits no entry until the epoch changes.
    WaitOnceAsked,
    /// The council compares epochs before it swaps roles.
    CompareEpochs,
}
