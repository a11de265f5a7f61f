//! The CPU time of a read, by how far its reader is behind the log: `cargo bench -p sv-store -- 130 late`.
//!
//! The history is written as fast as the store takes it. Every fourth project is resident, and those 25,000 are one large team.
//! A reader who is on time reads that team's first rows after every two seconds of commits.

use std::collections::HashMap;

use super::*;

const LATENESS: [u64; 4] = [0, 5, 45, 120];
/// No update changes the first of these columns, and each update makes its row the first by the second.
const DUE: (Slot, bool) = (3, false);
const UPDATED: (Slot, bool) = (6, true);

fn first_rows(at: Position, (slot, descending): (Slot, bool)) -> Want {
    let column = |slot| SortColumn { slot, ty: SortType::Bytes, descending, nulls_first: false };
    let order = Order { columns: vec![column(slot), column(0)] };
    Want::Ordered { at, range: Arc::new(OrderedRange::new(order, Edge::outermost(), 50)) }
}

async fn first_page(node: &StoreNode, groups: &[Group], want: Want) {
    node.read(read_of(groups.to_vec(), want)).await.unwrap();
}

/// `versions` has each task's last update.
fn write_two_seconds(source: &Source, versions: &mut HashMap<u64, u64>) {
    for _ in 0..2 * BATCHES_PER_SECOND {
        let (from, to) = (source.position().0, source.position().0 + RATE / BATCHES_PER_SECOND);
        let transactions = (from + 1..=to).map(|position| {
            let id = (source.project)(rand::random()) * 100 + rand::random_range(0..100);
            let old = Some(task(id, versions.insert(id, position).unwrap_or(0)));
            (position, vec![Change { table: TASKS, old, new: Some(task(id, position)) }])
        });
        source.publish(Mark::whole(Position(from)), Mark::whole(Position(to)), transactions);
    }
}

/// Reads for a second at each lateness, each time at another position within a second of it.
async fn compare(
    node: &StoreNode,
    head: Position,
    name: &str,
    read: impl Fn(Position) -> (Vec<Group>, Want),
) {
    print!("{name:<52}");
    for seconds in LATENESS.into_iter().filter(|seconds| (seconds + 1) * RATE < head.0) {
        let (began, before, mut count) = (Instant::now(), cpu_seconds("self"), 0.0);
        while began.elapsed().as_secs() < 1 {
            let behind = seconds * RATE + rand::random_range(0..=seconds.min(1) * RATE);
            let (groups, want) = read(Position(head.0 - behind));
            first_page(node, &groups, want).await;
            count += 1.0;
        }
        print!("{:>12.0}", (cpu_seconds("self") - before) * 1e6 / count);
    }
    println!();
}

pub async fn run(node: &StoreNode, source: &Arc<Source>, seconds: u64) {
    let (team, mut versions) = (groups(PROJECT, (0..PROJECTS).step_by(4)), HashMap::new());
    read(node, team.clone(), Want::Rows { at: Position(1) }).await;
    let mut on_time = [0.0; 3];
    for round in 0..seconds / 2 {
        let mut before = cpu_seconds("self") - cpu_seconds("thread-self");
        tokio::task::block_in_place(|| {
            std::thread::scope(|scope| {
                before += scope
                    .spawn(|| (write_two_seconds(source, &mut versions), cpu_seconds("thread-self")).1)
                    .join()
                    .unwrap();
            })
        });
        read(node, vec![], Want::Rows { at: source.position() }).await;
        for (index, order) in [None, Some(DUE), Some(UPDATED)].into_iter().enumerate() {
            if let Some(order) = order {
                first_page(node, &team, first_rows(source.position(), order)).await;
            }
            let now = cpu_seconds("self") - cpu_seconds("thread-self");
            on_time[index] += if round > 0 { now - before } else { 0.0 };
            before = now;
        }
    }
    let [log, due, updated] = on_time.map(|cpu| cpu * 1e3 / (seconds / 2 - 1) as f64);
    println!(
        "ms for two seconds of commits: {log:.0} to follow, {due:.0} and {updated:.0} for the team's first rows"
    );
    println!("{:<52}{}", "µs for a read that is late by", LATENESS.map(|it| format!("{it:>10} s")).concat());
    let head = source.position();
    // A project is read as often as it is written.
    let busy = |count| groups(PROJECT, (0..count).map(|_| (source.project)(rand::random()) / 4 * 4));
    let any = |count| groups(PROJECT, (0..count).map(|_| rand::random_range(0..PROJECTS / 4) * 4));
    let second = |at: Position| Want::Changes { after: Position(at.0 - RATE), through: at };
    compare(node, head, "rows of any project", |at| (any(1), Want::Rows { at })).await;
    compare(node, head, "rows of a busy project", |at| (busy(1), Want::Rows { at })).await;
    compare(node, head, "last updated of any 10 projects", |at| (any(10), first_rows(at, UPDATED))).await;
    compare(node, head, "last updated of 10 busy projects", |at| (busy(10), first_rows(at, UPDATED))).await;
    compare(node, head, "first due of the team", |at| (team.clone(), first_rows(at, DUE))).await;
    compare(node, head, "last updated of the team", |at| (team.clone(), first_rows(at, UPDATED))).await;
    compare(node, head, "a second's changes to any 10 projects", |at| (any(10), second(at))).await;
    compare(node, head, "a page of the team's changes", |at| (team.clone(), second(at))).await;
    println!("{:.0} MB resident", proc_number("status", "VmRSS:") / 1024.0);
}
