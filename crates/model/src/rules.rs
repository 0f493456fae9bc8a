//! The rules that the design rests on. The model can do without any one of them, and must then fail.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An entry counts only once the standby has synced it.
    StandbySyncsFirst,
    /// A copy acknowledges nothing to the primary of another epoch.
    RejectOldEpochs,
    /// A copy writes alone only after the council has recorded its peer's removal.
    RemovalComesFirst,
    /// The timestamp is taken only after the prepare counts on both copies.
    PrepareBeforeTimestamp,
    /// Reads are checked at the commit timestamp.
    CheckReads,
    /// A read or a check is served only by a copy that has heard of the timestamp's epoch.
    ReadInTheStampsEpoch,
    /// A decision shows only once it is known to count.
    DecisionsShowOnceCounted,
    /// A commit is a compare-and-swap on the home's prepared record.
    CommitByCompareAndSwap,
    /// A home that answers "abort" for a transaction that it has not heard of logs that first.
    LogEveryAbort,
    /// A decision is kept until every participant has logged it.
    ForgetLast,
    /// Being current belongs to an incarnation, so a restarted copy has no role.
    RestartsAreStale,
    /// A restarted copy with no peer to ask is compared with the witness.
    AskTheWitness,
    /// Asking the witness ends that epoch there.
    SealTheWitness,
    /// A copy that lacks only entries which were on their way takes them from the witness.
    CompleteFromTheWitness,
    /// A floor is durable on every copy that the new roles name.
    FloorsAreDurable,
    /// Nothing counts between asking for a new witness and the change of epoch.
    PauseForNewWitness,
    /// A returner whose log is no prefix of the survivor's gives it up.
    DropDivergedTails,
    /// Catch-up carries prepared transactions, and not only committed rows.
    CatchUpCarriesPrepares,
    /// A returner is promoted only when it holds all that may have counted.
    CatchUpBeforePromotion,
    /// Having asked for a promotion, the survivor lets nothing count until the epoch changes.
    WaitOnceAsked,
    /// The council compares epochs before it swaps roles.
    CompareEpochs,
}
