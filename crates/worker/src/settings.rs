//! What an operator, or the simulator, can choose about a worker.

#[derive(Clone, Debug)]
pub struct Settings {
    pub council: understudy_council::Config,
    /// That of the seat at which the worker is started.
    pub generation: u64,
    /// The bytes of undo journal and retained before-images that one worker may keep.
    pub undo_budget: u64,
    /// The bytes that one user's temporary tables may take on one worker.
    pub temporary_quota: u64,
    /// The bytes of disk that automatic rollups may take.
    pub rollup_budget: u64,
    /// The memory that the locks on one worker may take, in equal shares for its copies of slices.
    pub lock_budget: u64,
    /// The same for the undo journals of open transactions. Those that are kept for old snapshots
    /// may take as much.
    pub journal_memory: u64,
    /// The bytes of rows that large writes by key may have in progress at once.
    pub write_memory: u64,
    pub fallback: understudy_fallback::Settings,
    pub storage: understudy_storage::Settings,
}

impl Settings {
    pub fn new(council: understudy_council::Config) -> Settings {
        Settings {
            council,
            generation: 0,
            undo_budget: 16 << 30,
            temporary_quota: 2 << 30,
            rollup_budget: 16 << 30,
            lock_budget: 1 << 30,
            journal_memory: 1 << 30,
            write_memory: 1 << 30,
            fallback: Default::default(),
            storage: Default::default(),
        }
    }
}
