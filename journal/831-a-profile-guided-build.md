# 831. A profile-guided build

**The problem.** A worker's profile is flat: beyond the prefetches no line has 1.5% of its time. A trial on 17b4b48b gained 23% from profile-guided optimisation (PGO), but it was trained on the main job itself, and built by hand.
Users must get the gain from `cargo build --release`, on any processor, and CI must build the same binary each time.

## The options

| Option | Why not |
| --- | --- |
| Train during each build | It doubles the build, starts clusters on the builder's machine, needs `llvm-profdata`, and no two binaries are alike |
| `build.rustflags` with a committed profile | The path must be absolute, debug builds get it too, and an older LLVM refuses a newer profile |
| `target-cpu` | It gained nothing clear, and the binary would not run everywhere |
| **A committed profile, and a wrapper of `rustc`** | Chosen |

A profile names each function by its symbol, and three things in a symbol change by themselves:

- **The crate's hash** comes from Cargo's `-C metadata`, which follows the version, every dependency and feature, and the wrapper's own path. A release would have voided the whole profile in silence. The wrapper passes the package's name instead.
- **A private function's codegen unit** is numbered by size. So only crates of one unit use the profile. Those are the crates on a request's path, and now `log` and `cli` too. The coordinator and the simulator are compiled as before.
- **The compiler's version** is in every hash, and nothing can hide that. So the file is named for it, and another compiler builds without. `scripts/performance train` makes its profile in one command.

Training plays two workloads that no figure uses, through every client, and then a restart. `--sparse` drops the functions that never ran. Otherwise LLVM would take every command that the generator does not send for cold, and compile it for size.

## The gain

30ab2904 was built with the profile and without. Three workers on three nodes, with two copies, ran a closed loop on a Xeon that other work overloaded. So the figure is the workers' processor time for each operation, in the order of the runs.

    trial/run.py 'bin=BUILD nodes=3 workers=3 up=--shards,24,--lease-ms,3000 sessions=400000 seed=7 threads=3 couriers=0 rate=0 secs=4 warm=1 flight=4096'

| µs for an operation | Without | With |
| --- | --- | --- |
| Native | 2.13, 1.89, 1.65 | 1.50, 1.57, 1.41 |
| Plain commands | 1.75, 1.70 | 1.69, 1.47 |

The machine's other load was falling throughout, which favours the later run of each pair. Only the last pair had its cores to itself, and there the peak rose from 1.69 to 1.98M/s. **We take the gain to be about 15%,** less than the trial's.

On 32 vCPUs the host was busy for all but one run, so no pair there can be compared. With the profile, timed loads and 4,096 requests in flight, that run peaked at 8.8M/s.
Plain commands peaked at 8.0M/s with 8 s stolen, and 379a4245 at 6.1 with 11 s stolen, which mixes the profile, the balancer and the host.

**What it costs.** 2.3 MB in the repository for each profile, and a step before each release. A profile that has aged gives less, and nothing says so. Branches that training never took, inside functions that it ran, are laid out as cold.
