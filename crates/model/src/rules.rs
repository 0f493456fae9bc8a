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
    /// Reads are checked at the commit timestamp.
    CheckReads,
    /// A read or a check is served only by a copy that has heard of the timestamp's epoch.
    ReadInTheStampsEpoch,
    /// A proposal is stamped when the council's log applies it, and not when it arrives.
    StampInTheLog,
    /// A gateway that says that a proposal lies after a snapshot has heard of all its commits below
    /// it.
    TimestampsBringCommits,
    /// The council does not commit what it has aborted.
    FirstOutcomeStands,
    /// The council records an abort before it tells anybody of it.
    LogEveryAbort,
    /// A commit is kept on record until its entry is committed on every participant.
    ForgetLast,
    /// A copy takes "no commit on record" for an abort only once it has proved that it still acts.
    ConfirmBeforeAborting,
    /// Being current belongs to an incarnation, so a restarted copy has no role.
    RestartsAreStale,
    /// A restarted copy with no peer to ask is compared with the witness.
    AskTheWitness,
    /// Asking the witness ends that epoch there.
    SealTheWitness,
    /// A copy that lacks only entries which were on their way takes them from the witness.
    CompleteFromTheWitness,
    /// While a slice has one copy, the witness keeps every entry that the evicted copy may lack.
    ThirdWorkerKeepsTheRecord,
    /// An evicted copy that takes over first ends the survivor's epoch at the witness.
    FenceTheSurvivor,
    /// It does not go by the word of a witness that has restarted.
    DistrustRestartedWitness,
    /// It gives up a tail that the survivor overwrote, so that the record leads on from its log.
    TruncateBeforeTakeover,
    /// A copy that starts to serve alone raises the floor only to what may have committed, which
    /// its peer can reach.
    FloorIsWhatCounted,
    /// A floor is durable on every copy that the new roles name.
    FloorsAreDurable,
    /// No entry is committed between asking for a new witness and the change of epoch.
    PauseForNewWitness,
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
