//! Readers ask random questions at random positions, while the log goes on, fills race it, and memory is short. Every page
//! must be exactly the model's. `BUG=name` switches a planted bug on, and `SEEDS` says how many seeds are tried.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::prelude::*;
use sv_fixtures::ordered::turn_page;
use sv_limits::Class;
use sv_model::{Edge, Item, Key, OrderedRange, Position, Priority, SortType, SourceHistory, Want};
use sv_ports::{Read, Store};
use sv_rows::RowCache;

use crate::world::*;

const KEYS: u64 = 6;

/// What the readers and the writer of one seed share.
struct Run {
    seed: u64,
    ids: u64,
    database: Arc<Database>,
    /// Each history, with the positions that have been heard in it.
    heard: Mutex<Vec<(SourceHistory, RangeInclusive<u64>)>>,
    has_ended: AtomicBool,
    /// The pages that were ready at once, the others, and the rows that were looked up.
    pages: [AtomicUsize; 3],
}

fn task(random: &mut StdRng, id: u64) -> Task {
    let length = [0, 1, 2, 12, 12][random.random_range(0..5)];
    let mut title = String::from_iter((0..length).map(|place| {
        if place < 9 && length > 9 { 'a' } else { *['a', 'A', 'b', 'B'].choose(random).unwrap() }
    }));
    if random.random_ratio(1, 3000) {
        title += &"!".repeat([300, 3000][random.random_range(0..2)]);
    }
    Task {
        id,
        project: random.random_range(0..KEYS).min(random.random_range(0..KEYS)),
        status: random.random_range(0..5) * 64,
        rank: random
            .random_ratio(9, 10)
            .then(|| (1 << 62) * random.random_range(0..2) + random.random_range(0..40)),
        title,
        body_bytes: if random.random_ratio(1, 30) { 2000 } else { random.random_range(0..20) },
        members: (0..random.random_range(0..4)).map(|_| random.random_range(0..KEYS)).collect(),
    }
}

impl Run {
    /// Large ones share the first eight bytes of their keys.
    fn id(&self, random: &mut StdRng) -> u64 {
        random.random_range(0..self.ids) + (self.seed % 2) * 7_000_000_000
    }

    fn question(&self, random: &mut StdRng) -> Read {
        let heard = self.heard.lock();
        let (history, positions) =
            if random.random_ratio(1, 20) { heard.choose(random) } else { heard.last() }.unwrap();
        // Now and then a reader is ahead of the cache.
        let is_ahead = random.random_ratio(1, 20);
        let newest = if is_ahead {
            self.database.timelines.read()[&name(*history)].newest.0
        } else {
            *positions.end()
        };
        let [earlier, later] = [[0, 6, 30, 1000], [0, 0, 2, 10]].map(|ages| {
            let age = *ages.choose(random).unwrap();
            Position(newest.saturating_sub(random.random_range(0..=age)).max(*positions.start()))
        });
        let at = if random.random() { earlier } else { later };
        let want = match random.random_range(0..5) {
            0 => Want::Changes { after: earlier.min(later), through: later },
            1 => Want::Rows { at },
            _ => Want::Ordered { at, range: Arc::new(self.range(random)) },
        };
        let keys = Vec::from_iter((0..random.random_range(1..5)).map(|_| random.random_range(0..=KEYS)));
        let mut groups = groups(random.random_range(0..2), keys);
        if random.random_ratio(1, 5) {
            groups.extend(crate::world::groups(1, [0]));
            groups.sort();
            groups.dedup();
        }
        let ids = (0..random.random_range(1..4)).map(|_| self.id(random)).collect();
        let lists = [(STATUS, vec![64, 128]), (RANK, (0..random.random_range(1..30)).collect()), (ID, ids)];
        let lists = Vec::from_iter(lists.into_iter().filter(|_| random.random_ratio(1, 4)));
        Read {
            filter: filter(&lists),
            limit_bytes: 1 << random.random_range(6..21),
            priority: *[Priority::Move, Priority::Resume, Priority::FirstSync].choose(random).unwrap(),
            ..first_sync((*history, Position(newest)), groups, want)
        }
    }

    fn range(&self, random: &mut StdRng) -> OrderedRange {
        let (rank, status, title) =
            ((RANK, SortType::Integer), (STATUS, SortType::Integer), (TITLE, collation(random.random())));
        let all = [
            vec![],
            vec![rank.clone()],
            vec![title.clone()],
            vec![status, title, rank],
            vec![(TITLE, SortType::Bytes)],
        ];
        let order = order(all.choose(random).unwrap(), random.random());
        let edges = Edge::outermost().map(|outermost| {
            let (id, columns) = (self.id(random), random.random_range(0..=order.columns.len()));
            let mut task = task(random, id);
            task.title.truncate(20);
            let edge = Edge { row: task.row(), columns, is_after: random.random() };
            if random.random_ratio(1, 3) { edge } else { outermost }
        });
        let edges =
            Edge::reserved_before(&order, &edges).filter(|_| random.random_ratio(1, 5)).unwrap_or(edges);
        OrderedRange::new(order, edges, 1 << random.random_range(0..11))
    }

    async fn read(self: Arc<Self>, cache: RowCache, mut random: StdRng, pause: Duration) {
        while !self.has_ended.load(Relaxed) {
            let mut read = self.question(&mut random);
            for _ in 0..3 {
                let mut answer = cache.read(read.clone());
                let (answer, is_late) = match (&mut answer).now_or_never() {
                    Some(answer) => (answer, false),
                    None if random.random_ratio(1, 10) => break,
                    None => (answer.await, true),
                };
                let Ok(page) = answer else { break };
                self.pages[usize::from(is_late)].fetch_add(1, Relaxed);
                let timelines = self.database.timelines.read();
                let expected = timelines[&name(read.history)].page(&read);
                assert!(
                    (&page.items, &page.more) == (&expected.items, &expected.more),
                    "seed {}: {read:?}\n{page:?}\n{expected:?}",
                    self.seed
                );
                if read.filter.is_some()
                    && page.more.is_none()
                    && read.after.is_none()
                    && matches!(read.want, Want::Rows { .. })
                {
                    let all = timelines[&name(read.history)].page(&Read { filter: None, ..read.clone() });
                    let is_known =
                        |item: &Item| page.filtered_out.contains(&item.group) || page.items.contains(item);
                    assert!(
                        all.items.iter().all(is_known),
                        "seed {}: a group seems to have lost no row",
                        self.seed
                    );
                }
                drop(timelines);
                page.items.last().into_iter().for_each(|item| self.look_up(&cache, &read, item));
                if page.more.is_none() {
                    break;
                } else if !turn_page(&mut read.want, &page) {
                    read.after = page.more;
                }
            }
            rest(pause).await;
        }
    }

    /// Looks up a row that a read has found, at positions at which the group may have another version of it, or none.
    fn look_up(&self, cache: &RowCache, read: &Read, item: &Item) {
        let id = item.new.as_ref().or(item.old.as_ref()).unwrap().cell(ID);
        let number = str::from_utf8(id.unwrap()).unwrap().parse().unwrap();
        let group = &read.groups[item.group as usize];
        for at in [read.want.span().0, read.heard] {
            let Some(row) = cache.look_up((group, &Key::new([id])), (read.history, at)) else { continue };
            let whole = first_sync((read.history, read.heard), vec![group.clone()], Want::Rows { at });
            let whole = Read { limit_bytes: usize::MAX, filter: filter(&[(ID, vec![number])]), ..whole };
            let expected = self.database.timelines.read()[&name(read.history)].page(&whole);
            assert_eq!(
                Vec::from_iter(expected.items.into_iter().flat_map(|it| it.new)),
                [row],
                "{}",
                self.seed
            );
            self.pages[2].fetch_add(1, Relaxed);
        }
    }

    async fn write(&self, world: &mut World, random: &mut StdRng, pause: Duration) {
        let mut work = world.account.open(Class::Work);
        for step in 0..300 {
            match random.random_range(0..300) {
                0 => world.restore(Position(random.random_range(1..50))),
                1 => world.promote(),
                2 => world.skip(),
                3 | 4 => world.migrate(),
                5..10 => world.analyze(),
                10..16 => {
                    work.record(world.account.limit() / 8 * random.random_range(0..8_usize).saturating_sub(1))
                }
                _ => {}
            }
            let count =
                if step == 0 { self.ids } else { *[0, 1, 1, 1, 1, 2, 3, 5, 10, 60].choose(random).unwrap() };
            let writes = (0..count).map(|_| {
                let id = self.id(random);
                (id, random.random_ratio(4, 5).then(|| task(random, id)))
            });
            world.commit(Vec::from_iter(writes));
            world.deliver(*[0, 3, 20, usize::MAX, usize::MAX].choose(random).unwrap());
            {
                let (mut heard, began_at) =
                    (self.heard.lock(), self.database.timelines.read()[&name(world.history)].began_at);
                heard.pop_if(|it| it.0 == world.history);
                heard.push((world.history, began_at.0..=world.mark.frontier().0));
            }
            rest(pause * random.random_range(0..4)).await;
        }
        self.has_ended.store(true, Relaxed);
    }
}

async fn rest(pause: Duration) {
    if pause.is_zero() { tokio::task::yield_now().await } else { tokio::time::sleep(pause).await }
}

/// Returns the counts of [`Run::pages`].
async fn run(seed: u64, [of_writer, of_readers]: [Duration; 2]) -> [usize; 3] {
    plant_bug();
    let random = &mut StdRng::seed_from_u64(seed);
    let retention = of_writer * *[30, 300, 100_000].choose(random).unwrap();
    let mut world = World::new(1 << random.random_range(17..26), retention);
    world.database.slowness.store(random.random_range(0..5) * of_readers.as_millis() as u64, Relaxed);
    world.database.failures.store(*[0, 7, 50].choose(random).unwrap(), Relaxed);
    let run = Arc::new(Run {
        seed,
        ids: *[10, 60, 300, 300, 2500].choose(random).unwrap(),
        database: world.database.clone(),
        heard: Mutex::new(vec![(world.history, 1..=1)]),
        has_ended: false.into(),
        pages: Default::default(),
    });
    let readers = [&world.cache, &world.cache, &world.narrowed, &world.narrowed]
        .map(|cache| tokio::spawn(run.clone().read(cache.clone(), StdRng::from_rng(random), of_readers)));
    run.write(&mut world, random, of_writer).await;
    for reader in readers {
        reader.await.unwrap();
    }
    run.pages.each_ref().map(|count| count.load(Relaxed))
}

fn seeds(by_default: u64) -> u64 {
    std::env::var("SEEDS").map_or(by_default, |count| count.parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn every_page_is_the_models() {
    let (mut ready, mut late, mut looked_up) = (0, 0, 0);
    for seed in 0..seeds(40) {
        let pages = run(seed, [30, 60].map(Duration::from_millis)).await;
        (ready, late, looked_up) = (ready + pages[0], late + pages[1], looked_up + pages[2]);
    }
    assert!(ready > late / 2 && late > ready / 20, "{ready} pages were ready at once, and {late} were not");
    assert!(looked_up > ready / 4, "{looked_up} rows were looked up");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_page_is_the_models_while_threads_race_the_writer() {
    for seed in 0..seeds(8) {
        run(seed, [Duration::from_millis(1), Duration::ZERO]).await;
    }
}
