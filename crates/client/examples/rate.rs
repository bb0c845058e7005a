//! What a plain tokio program gets from the client, with every setting left alone.
//!
//!     cargo run --release -p tidemark-client --example rate -- 127.0.0.1:6379 [TASKS] [SECONDS]
//!
//! Each task is one session that adds to counters of its own, one call at a time, and checks every
//! answer. With one task it shows what a lone call takes. It leaves keys named `rate:…` behind.

use std::time::{Duration, Instant};

use tidemark_client::{Client, Error};

const KEYS_PER_TASK: usize = 64;
/// Only one call in this many is timed.
const TIME_EVERY: usize = 16;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<String> = std::env::args().collect();
    let gateway = args.get(1).map_or("127.0.0.1:6379", String::as_str);
    let tasks: usize = args.get(2).map_or(Ok(2_000), |text| text.parse())?;
    let span = Duration::from_secs(args.get(3).map_or(Ok(5), |text| text.parse())?);

    let (client, run) = (Client::connect(gateway).await?, rand::random::<u32>());
    let end = Instant::now() + span;
    let play = |task| tokio::spawn(count(client.clone(), format!("rate:{run}:{task}"), end));
    let mut times = Vec::new();
    for player in (0..tasks).map(play).collect::<Vec<_>>() {
        times.extend(player.await??);
    }
    times.sort_unstable();
    let per_s = (times.len() * TIME_EVERY) as f64 / span.as_secs_f64();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
    println!("tasks {tasks} ops_per_s {per_s:.0} p50_us {p50} p99_us {p99}");
    Ok(())
}

async fn count(client: Client, prefix: String, end: Instant) -> Result<Vec<Duration>, Error> {
    let keys: Vec<_> = (0..KEYS_PER_TASK).map(|key| format!("{prefix}:{key}")).collect();
    let (mut session, mut times) = (client.session(), Vec::new());
    for call in 0.. {
        let began = (call % TIME_EVERY == 0).then(Instant::now);
        if began.is_some_and(|began| began >= end) {
            break;
        }
        let total = session.incrby(&keys[call % KEYS_PER_TASK], 1).await?;
        assert_eq!(total as usize, call / KEYS_PER_TASK + 1, "a wrong answer");
        times.extend(began.map(|began| began.elapsed()));
    }
    Ok(times)
}
