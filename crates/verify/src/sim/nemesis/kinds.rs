//! The kinds of fault, and the sets that a run draws its own from.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    CrashWorker,
    CrashCoordinator,
    CrashGateway,
    StopWorker,
    StopAllWorkers,
    Pause,
    PauseNode,
    PowerLoss,
    Blackout,
    BadDisk,
    /// Files are deleted, cut short or replaced under a running node.
    Meddle,
    Isolate,
    /// A rollback that one node does not hear of, while its lease still runs.
    Ambush,
    Cut,
    Delay,
    Sever,
    BlackHole,
    /// One connection to a coordinator stalls, one way or both.
    StallLink,
    /// A worker's event loop is held up, by a long command or for want of a processor.
    Starve,
    DiskStall,
    DiskFull,
    FailSyncs,
    StoreStall,
    StoreFailure,
    /// The store is emptied or put back to an older copy, perhaps while every node is off.
    OldStore,
    /// A shared store is out of reach, takes no writes or is split in two, for longer than other faults last.
    BreakStore,
    ClockJump,
    /// Of any server but a coordinator, whose clock must not end a lease early.
    MonotonicJump,
    /// One node or all are paused, and their monotonic clocks stand still.
    Suspend,
    Drain,
    AddNode,
    MemoryFull,
    CrashRelay,
    PauseRelay,
    /// One connection to a relay stalls.
    StallRelayLink,
    /// A worker dies in the middle of a turn, and its supervisor replaces it.
    KillWorker,
    /// So does its successor, or that of another worker of the node.
    KillWorkerTwice,
    KillManyWorkers,
    PauseWorker,
    DamageTail,
    /// Every node of a zone loses power, or is cut off from the other zones.
    LoseZone,
    LosePackets,
    /// A node is paused again and again.
    Stutter,
}

pub(super) const GENTLE: [Fault; 10] = {
    use Fault::*;
    [
        CrashCoordinator,
        CrashGateway,
        StopWorker,
        StopAllWorkers,
        Sever,
        BlackHole,
        StallLink,
        Starve,
        Drain,
        AddNode,
    ]
};
/// Gentle too, in a cluster that has relays.
pub(super) const OF_RELAYS: [Fault; 3] =
    [Fault::CrashRelay, Fault::PauseRelay, Fault::StallRelayLink];
/// And with `--on-crash recover`.
pub(super) const OF_SUPERVISORS: [Fault; 4] =
    [Fault::KillWorker, Fault::KillWorkerTwice, Fault::KillManyWorkers, Fault::PauseWorker];
pub(super) const HARSH: [Fault; 20] = {
    use Fault::*;
    [
        CrashWorker,
        CrashWorker,
        Pause,
        PauseNode,
        PowerLoss,
        Blackout,
        BadDisk,
        BadDisk,
        Meddle,
        Isolate,
        Ambush,
        Cut,
        Delay,
        DiskStall,
        DiskFull,
        FailSyncs,
        StoreStall,
        StoreFailure,
        OldStore,
        ClockJump,
    ]
};
