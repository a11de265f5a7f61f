//! How full a node is, as one number that an autoscaler can use for any role.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sv_http::Node;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const PERIOD: Duration = Duration::from_secs(2);

/// Sets the gauge to the share of time for which the fullest of these was at work: the process's cores, the threads that have
/// its sockets, and a serve node's workers. A thread that waits for a core counts as at work.
pub async fn report(node: Arc<dyn Node>) {
    let (cores, runtime) =
        (std::thread::available_parallelism().map_or(1, usize::from), Handle::current().metrics());
    let read = || {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let busy: Duration =
            (0..runtime.num_workers()).map(|it| runtime.worker_total_busy_duration(it)).sum();
        (Instant::now(), [cpu / cores as u32, busy / runtime.num_workers() as u32])
    };
    let mut former = read();
    loop {
        sleep(PERIOD).await;
        let (then, before) = std::mem::replace(&mut former, read());
        let shares =
            [0, 1].map(|it| former.1[it].saturating_sub(before[it]).div_duration_f64(former.0 - then));
        let serve = node.serving().and_then(|(upstream, _)| upstream.serve().cloned());
        let workers = serve.as_ref().map_or(0.0, |serve| f64::from(serve.load()) / 100.0);
        metrics::gauge!("sharedview_saturation").set(shares.into_iter().fold(workers, f64::max).min(1.0));
        serve.inspect(|serve| metrics::gauge!("sharedview_queue_seconds").set(serve.queue_time()));
    }
}
