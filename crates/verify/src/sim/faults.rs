//! The kinds of fault, the lists that a run draws them from, and the moments that are worth hitting.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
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
    /// A machine's packets are late or lost, for long enough that its shards leave.
    SlowMachine,
    LoseZone,
    CutOffZone,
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
    ClockJump,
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
}

pub const GENTLE: [Fault; 10] = {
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
pub const OF_RELAYS: [Fault; 3] = [Fault::CrashRelay, Fault::PauseRelay, Fault::StallRelayLink];
/// And with `--on-crash recover`.
pub const OF_SUPERVISORS: [Fault; 4] =
    [Fault::KillWorker, Fault::KillWorkerTwice, Fault::KillManyWorkers, Fault::PauseWorker];
/// Harsh too, in a cluster that has zones.
pub const OF_ZONES: [Fault; 2] = [Fault::LoseZone, Fault::CutOffZone];
pub const HARSH: [Fault; 22] = {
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
        SlowMachine,
        SlowMachine,
        DiskStall,
        DiskFull,
        FailSyncs,
        StoreStall,
        StoreFailure,
        OldStore,
        ClockJump,
    ]
};

/// Moments at which the cluster is in the middle of something.
pub const DELICATE: [&str; 11] = [
    "coordinator: moves a shard off a slow machine",
    "worker: preloads a suspect's shard",
    "coordinator: asks for a flush",
    "coordinator: a flush closes a shard",
    "coordinator: takes the lead",
    "coordinator: retires a copy",
    "coordinator: tries a shard on another copy",
    "worker: releases a shard that is moving",
    "worker: discards a copy",
    "log: a copy is refilled",
    "log: old files are pruned",
];

pub const DELICATE_WITH_TAILS: [&str; 3] = [
    "coordinator: admits a worker with its predecessor's tail",
    "tail: a shard is adopted",
    "tail: overflows",
];
