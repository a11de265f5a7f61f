//! What `sharedview_log_unsaved_bytes` tells an operator.

use std::time::Duration;

use sv_fixtures::{MemoryLog, Metric};
use tokio::time::sleep;

use crate::repair::process;
use crate::script::*;

#[tokio::test(start_paused = true)]
async fn unsaved_bytes_grow_while_nothing_can_be_saved_and_go_with_the_leadership() {
    let unsaved = Metric::named("sharedview_log_unsaved_bytes");
    let _recording = metrics::set_default_local_recorder(&unsaved);
    let memory = MemoryLog::new(0);
    let mut writer = Writer::take_over(&*process(&memory, 1)).await.unwrap();
    writer.save(1).await;
    memory.medium().electing = true;
    for _ in 0..3 {
        let before = unsaved.gauge();
        writer.publish(1);
        sleep(Duration::from_secs(1)).await;
        assert!(unsaved.gauge() > before, "it stays at {before}");
    }
    drop(writer);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(unsaved.gauge(), 0.0);
}
