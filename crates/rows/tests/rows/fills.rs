//! Which reads fill their groups, who waits for that and pays for it, and when groups leave.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use sv_limits::Class;
use sv_model::value::{Collator, TextOrder};
use sv_model::{Position, Priority, SortType, Want};
use sv_ports::{Read, Store, Tab};
use tokio::runtime::Handle;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::world::*;

/// Projects of 100 tasks.
fn put_projects(world: &mut World, projects: u64) -> Position {
    world.put((0..100 * projects).map(|id| Task::typical(id, id / 100, 0)))
}

fn rows_of(world: &World, projects: impl IntoIterator<Item = u64>) -> Read {
    world.read(groups(0, projects), Want::Rows { at: world.mark.frontier() })
}

fn is_hit(world: &World, read: Read) -> bool {
    world.cache.read(Read { priority: Priority::Move, ..read }).now_or_never().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_narrowed_query_fills_at_its_first_read_and_a_plain_shape_at_its_second() {
    let mut world = World::roomy();
    put_projects(&mut world, 2);
    world.narrowed.read(rows_of(&world, [0])).await.unwrap();
    assert!(is_hit(&world, rows_of(&world, [0])));
    for is_filled in [false, true] {
        world.cache.read(rows_of(&world, [1])).await.unwrap();
        assert_eq!(is_hit(&world, rows_of(&world, [1])), is_filled);
    }
}

#[tokio::test(start_paused = true)]
async fn readers_share_one_fill_which_outlives_the_first_and_is_charged_to_their_tab() {
    let mut world = World::roomy();
    put_projects(&mut world, 3);
    world.database.slowness.store(100, Relaxed);
    let (tab, mut charges) = Tab::open();
    assert!(world.narrowed.read(Read { tab: Some(tab), ..rows_of(&world, 0..3) }).now_or_never().is_none());
    for page in join_all((0..3).map(|project| world.narrowed.read(rows_of(&world, [project])))).await {
        assert_eq!(page.map(|page| (page.items.len(), page.filled_bytes)), Ok((100, 0)));
    }
    assert_eq!((world.store_reads(), Tab::take_sum(&mut charges)), (1, FILLED_BYTES));
}

#[tokio::test(start_paused = true)]
async fn without_a_tab_the_page_of_the_reader_who_began_a_fill_says_what_it_cost() {
    let mut world = World::roomy();
    put_projects(&mut world, 1);
    let pages = join_all([0, 1].map(|_| world.narrowed.read(rows_of(&world, [0])))).await;
    assert!(pages.into_iter().map(|page| page.unwrap().filled_bytes).eq([FILLED_BYTES, 0]));
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_no_fill_of_other_groups_and_another_reader_only_briefly() {
    let mut world = World::roomy();
    put_projects(&mut world, 2);
    world.database.slowness.store(50_000, Relaxed);
    assert!(world.narrowed.read(rows_of(&world, 0..2)).now_or_never().is_none());
    sleep(Duration::from_millis(1)).await;
    world.database.slowness.store(0, Relaxed);
    // The last has the same groups, and is more urgent.
    let readers = [(Priority::Move, 1, 0), (Priority::Move, 2, 0), (Priority::FirstSync, 1, 250)];
    for (priority, projects, most) in readers.into_iter().chain([(Priority::Resume, 2, 0)]) {
        let began = Instant::now();
        world.narrowed.read(Read { priority, ..rows_of(&world, 0..projects) }).await.unwrap();
        assert!(began.elapsed() <= Duration::from_millis(most), "{priority:?} waited {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_another_moves_stalled_fill_of_its_own_groups_only_until_that_is_five_seconds_old() {
    let mut world = World::roomy();
    put_projects(&mut world, 1);
    let read = Read { priority: Priority::Move, ..rows_of(&world, [0]) };
    world.database.slowness.store(50_000, Relaxed);
    assert!(world.narrowed.read(read.clone()).now_or_never().is_none());
    sleep(Duration::from_millis(1)).await;
    world.database.slowness.store(0, Relaxed);
    for (cache, most) in [(&world.cache, 5), (&world.narrowed, 0)] {
        let began = Instant::now();
        assert_eq!(cache.read(read.clone()).await.unwrap().items.len(), 100);
        assert!(began.elapsed() <= Duration::from_secs(most), "it waited {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn readers_of_the_same_groups_ask_a_slow_store_once_even_for_a_move() {
    for priority in [Priority::Move, Priority::FirstSync] {
        let mut world = World::roomy();
        put_projects(&mut world, 3);
        world.database.slowness.store(2000, Relaxed);
        let pages =
            join_all([0; 12].map(|_| world.narrowed.read(Read { priority, ..rows_of(&world, 0..3) })));
        assert!(pages.await.into_iter().all(|page| page.unwrap().items.len() == 300));
        assert!(world.store_reads() == 1 && is_hit(&world, rows_of(&world, 0..3)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_of_the_engine_fills_only_a_few_groups_among_many() {
    let mut world = World::roomy();
    put_projects(&mut world, 4);
    world.narrowed.read(rows_of(&world, 0..2)).await.unwrap();
    for (projects, is_filled) in [(3..4, false), (0..3, true)] {
        let read = Read { priority: Priority::Move, ..rows_of(&world, projects) };
        world.cache.read(read.clone()).await.unwrap();
        world.pass(1).await;
        assert_eq!(is_hit(&world, read), is_filled);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_fills_its_own_groups_while_it_waits_for_those_of_others() {
    let mut world = World::roomy();
    put_projects(&mut world, 3);
    world.database.slowness.store(100, Relaxed);
    let began = Instant::now();
    join_all([0..2, 1..3].map(|projects| world.narrowed.read(rows_of(&world, projects)))).await;
    assert!(world.store_reads() == 2 && began.elapsed() <= Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn a_group_of_many_pages_is_filled_and_one_that_is_too_large_is_tried_only_once() {
    let mut world = World::new(16 << 20, Duration::from_secs(86_400));
    world.put((0..30_000).map(|id| Task::typical(id, u64::from(id >= 5000), 0)));
    let first_page = |world: &World, project| Read { limit_bytes: 100, ..rows_of(world, [project]) };
    for project in [0, 1] {
        world.narrowed.read(first_page(&world, project)).await.unwrap();
    }
    world.put((5000..6000).map(|id| Task::typical(id, 1, 1)));
    world.pass(100).await;
    world.store_reads();
    for (project, reads) in [(0, 0), (1, 1)] {
        world.narrowed.read(first_page(&world, project)).await.unwrap();
        world.pass(1).await;
        assert_eq!(world.store_reads(), reads);
    }
}

#[tokio::test(start_paused = true)]
async fn no_read_takes_the_place_of_the_groups_that_are_in_use() {
    let mut world = World::new(4 << 20, Duration::from_secs(86_400));
    put_projects(&mut world, 400);
    world.narrowed.read(rows_of(&world, 0..10)).await.unwrap();
    for project in 10..400 {
        world.narrowed.read(rows_of(&world, [project])).await.unwrap();
    }
    world.pass(30).await;
    assert!(is_hit(&world, rows_of(&world, 0..10)) && !is_hit(&world, rows_of(&world, [399])));
    // Once the others have been idle for a while, there is room again.
    world.pass(85).await;
    world.narrowed.read(rows_of(&world, [399])).await.unwrap();
    assert!(is_hit(&world, rows_of(&world, [0, 9, 399])));
}

#[tokio::test(start_paused = true)]
async fn the_groups_that_were_read_longest_ago_make_way_for_work_and_idle_ones_leave() {
    let mut world = World::new(4 << 20, Duration::from_secs(86_400));
    put_projects(&mut world, 100);
    for project in (0..100).chain(0..10) {
        world.narrowed.read(rows_of(&world, [project])).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    let work = world.account.reserve(Class::Work, 3 << 19).unwrap();
    world.pass(1).await;
    assert!((2900 << 10..=3 << 20).contains(&world.account.used()), "{}", world.account.used());
    assert!(is_hit(&world, rows_of(&world, 0..10)) && !is_hit(&world, rows_of(&world, [10])));
    drop(work);
    world.pass(21 * 60).await;
    assert_eq!(world.account.used(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_large_cache_keeps_an_idle_group_for_minutes_and_not_for_a_third_of_an_hour() {
    let mut world = World::new(8 << 20, Duration::from_secs(86_400));
    put_projects(&mut world, 180);
    for (projects, seconds) in [(0..180, 10), (0..150, 4 * 60)] {
        for project in projects {
            world.narrowed.read(rows_of(&world, [project])).await.unwrap();
        }
        world.pass(seconds).await;
    }
    assert!((150..180).all(|project| !is_hit(&world, rows_of(&world, [project]))), "these had one visit");
    let kept = world.cache.bytes();
    assert!(kept >= 150 * ((3 << 20) / 180), "{kept}");
    world.pass(2 * 60).await;
    assert!(world.cache.bytes() <= 2 << 20, "{}", world.cache.bytes());
}

#[tokio::test(start_paused = true)]
async fn changes_are_kept_for_a_quarter_of_an_hour_and_through_new_statistics() {
    let mut world = World::roomy();
    let after = put_projects(&mut world, 2);
    world.narrowed.read(rows_of(&world, 0..2)).await.unwrap();
    for minute in 0..15 {
        world.analyze();
        world.put([Task::typical(minute, minute % 2, 1)]);
        world.pass(60).await;
    }
    let changes = world.read(groups(0, 0..2), Want::Changes { after, through: world.mark.frontier() });
    assert!(is_hit(&world, changes) && is_hit(&world, world.read(groups(0, 0..2), Want::Rows { at: after })));
}

#[tokio::test(start_paused = true)]
async fn a_column_that_was_not_asked_for_takes_no_room_in_a_page_of_changes() {
    let mut world = World::roomy();
    let after = put_projects(&mut world, 1);
    world.narrowed.read(rows_of(&world, [0])).await.unwrap();
    let through = world.put((1000..1020).map(|id| Task { body_bytes: 500, ..Task::typical(id, 0, 0) }));
    let read = world.read(groups(0, [0]), Want::Changes { after, through });
    let read = Read { columns: Some([ID, PROJECT].into()), limit_bytes: 1000, ..read };
    let page = world.cache.read(read).now_or_never().expect("they are cached").unwrap();
    assert_eq!((page.items.len(), page.more), (20, None));
    assert!(page.items.iter().flat_map(|it| &it.new).all(|row| row.encoded().len() < 10));
}

#[tokio::test(start_paused = true)]
async fn the_groups_of_a_row_with_many_members_share_it_and_its_changes() {
    let mut world = World::roomy();
    let chat = |status| Task { status, members: (0..1000).collect(), ..Task::default() };
    let of =
        |world: &World, member| world.read(groups(1, [member]), Want::Rows { at: world.mark.frontier() });
    world.put([chat(0)]);
    for member in 0..1000 {
        world.narrowed.read(of(&world, member)).await.unwrap();
    }
    (1..=10).for_each(|status| _ = world.put([chat(status)]));
    for member in 0..1000 {
        let page = world.cache.read(of(&world, member)).now_or_never().unwrap().unwrap();
        assert_eq!(page.items[0].new, Some(chat(10).row()));
    }
    assert!(world.cache.bytes() < 1000 * chat(0).row().encoded().len() / 2, "{}", world.cache.bytes());
}

#[tokio::test(start_paused = true)]
async fn workers_ask_the_store_once_for_a_move_unless_that_fails_or_stalls() {
    let mut world = World::roomy();
    put_projects(&mut world, 1);
    let read = || world.cache.read(Read { priority: Priority::Move, ..rows_of(&world, [0]) });
    world.database.failures.store(1, Relaxed);
    assert!(read().await.is_err());
    world.database.failures.store(0, Relaxed);
    world.store_reads();
    let (together, later) = (join_all([0; 3].map(|_| read())).await, read().await);
    let pages = together.into_iter().chain([later]).map(|it| it.map(|it| (it.items.len(), it.filled_bytes)));
    assert!(pages.eq([FILLED_BYTES, 0, 0, 0].map(|bytes| Ok((100, bytes)))) && world.store_reads() == 1);

    sleep(Duration::from_secs(1)).await;
    world.database.slowness.store(50_000, Relaxed);
    let mut stalled = read();
    assert!((&mut stalled).now_or_never().is_none());
    world.database.slowness.store(0, Relaxed);
    sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    assert!(read().await.is_ok() && began.elapsed().is_zero());
}

#[tokio::test(start_paused = true)]
async fn a_reader_who_is_behind_asks_the_store_only_for_the_changes_of_groups_that_have_had_any() {
    let mut world = World::roomy();
    let at = put_projects(&mut world, 5);
    world.narrowed.read(rows_of(&world, [0])).await.unwrap();
    let through = world.put([Task::typical(400, 4, 1)]);
    world.store_reads();
    let changes =
        |projects| world.cache.read(world.read(groups(0, projects), Want::Changes { after: at, through }));
    assert_eq!((changes(1..4).await.unwrap().items.len(), world.store_reads()), (0, 0));
    assert!(changes(1..5).await.unwrap().items.iter().map(|it| it.group).eq([3]) && world.store_reads() == 1);
    for (project, reads) in [(1, 1), (4, 2)] {
        let page = world.narrowed.read(world.read(groups(0, [project]), Want::Rows { at })).await.unwrap();
        assert_eq!(page.items[0].new, Some(Task::typical(100 * project, project, 0).row()));
        assert_eq!(world.store_reads(), reads);
    }
}

#[tokio::test(start_paused = true)]
async fn ordered_reads_fill_their_groups_though_a_slow_store_has_many_other_fills() {
    let mut world = World::roomy();
    let at = world.put((0..700).map(|id| Task::typical(id, id, 0)));
    world.database.slowness.store(1000, Relaxed);
    let want = first_rows(at, order(&[(RANK, SortType::Integer)], false), 1);
    join_all((0..700).map(|project| world.narrowed.read(world.read(groups(0, [project]), want.clone()))))
        .await;
    assert!((0..700).all(|project| is_hit(&world, rows_of(&world, [project]))));
}

/// An order of text that runs a function when it is next used.
#[derive(Clone, Default)]
struct Interrupting(Arc<Mutex<Option<Interruption>>>);
type Interruption = Box<dyn FnOnce() + Send>;

impl Collator for Interrupting {
    fn compare(&self, a: &str, b: &str) -> std::cmp::Ordering {
        self.0.lock().take().into_iter().for_each(|interrupt| interrupt());
        a.cmp(b)
    }

    fn is_slow(&self, _: char) -> bool {
        false
    }
}

/// Project 0 is cached in an order whose collator can interrupt the writer, and project 1 is not cached.
async fn interruptible() -> (World, Interrupting, Position) {
    let (mut world, collator) = (World::roomy(), Interrupting::default());
    let at = put_projects(&mut world, 2);
    let ty = SortType::Collated { order: TextOrder::new("interrupting", collator.clone()), is_padded: false };
    let read = world.read(groups(0, [0]), first_rows(at, order(&[(TITLE, ty)], false), 1));
    world.narrowed.read(read).await.unwrap();
    (world, collator, at)
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_added_in_the_middle_of_a_batch_has_all_of_that_batch() {
    plant_bug();
    let (mut world, collator, _) = interruptible().await;

    // The writer has passed the deletion by the time that it sorts the busy project's changes.
    let (cache, read) = (world.narrowed.clone(), rows_of(&world, [1]));
    *collator.0.lock() = Some(Box::new(move || assert!(cache.read(read).now_or_never().is_none())));
    world.commit([(100, None)]);
    world.put((0..40).map(|id| Task::typical(id, 0, 1)));
    assert!(collator.0.lock().is_none());
    world.pass(1).await;
    assert_eq!(world.cache.read(rows_of(&world, [1])).now_or_never().unwrap().unwrap().items.len(), 99);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_whose_fill_ends_in_the_middle_of_a_batch_has_each_change_once() {
    let (mut world, collator, after) = interruptible().await;
    let (cache, read, runtime) = (world.narrowed.clone(), rows_of(&world, [1]), Handle::current());
    let fill = move || drop(block_in_place(|| runtime.block_on(cache.read(read))).unwrap());
    *collator.0.lock() = Some(Box::new(fill));

    // The writer comes to the deletion after the fill has taken it from the store.
    world.commit((0..40).map(|id| (id, Some(Task::typical(id, 0, 1)))));
    let through = world.commit([(100, None)]);
    world.deliver(usize::MAX);
    assert!(collator.0.lock().is_none());
    let changes = world.cache.read(world.read(groups(0, [1]), Want::Changes { after, through }));
    assert_eq!(changes.now_or_never().expect("they are cached").unwrap().items.len(), 1);
}
