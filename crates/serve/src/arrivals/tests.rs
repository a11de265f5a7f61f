use std::future::pending;

use futures::FutureExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// The first poll moves the clock, and the rest would only yield.
fn work(time: Duration) {
    tokio::time::advance(time).now_or_never();
}

/// Queries that each wait for the source, and then take a millisecond.
#[derive(Default)]
struct Openings {
    tasks: JoinSet<()>,
    waits: Arc<Mutex<Vec<Duration>>>,
}

impl Openings {
    fn add(&mut self, arrivals: &Arrivals, source: impl Future<Output = ()> + Send + 'static) {
        let (arrivals, waits, began) = (arrivals.clone(), self.waits.clone(), Instant::now());
        self.tasks.spawn(async move {
            let open = async {
                source.await;
                work(MILLISECOND);
            };
            arrivals.enter(Need::Opening, 1).await.run(open).await;
            waits.lock().push(began.elapsed());
        });
    }
}

#[tokio::test(start_paused = true)]
async fn under_overload_nearly_as_many_queries_open_in_time_as_the_worker_can_open() {
    let (arrivals, mut openings, start) = (Arrivals::new(1), Openings::default(), Instant::now());
    while start.elapsed() < Duration::from_secs(20) {
        while openings.tasks.len() <= 3 * start.elapsed().as_millis() as usize {
            openings.add(&arrivals, yield_now());
        }
        yield_now().await;
    }
    let in_time = openings.waits.lock().iter().filter(|wait| **wait < Duration::from_secs(1)).count();
    assert!(in_time > 17_000, "{in_time}");
}

#[tokio::test(start_paused = true)]
async fn arrivals_get_all_of_an_idle_thread_a_quarter_of_a_busy_one_and_little_of_a_late_one() {
    for (slice_ms, lag_ms, shares) in [
        (0, 0, 0.99..1.01),
        (0, 9000, 0.99..1.01),
        (30, 0, 0.2..0.3),
        (30, 1250, 0.1..0.2),
        (30, 2000, 0.01..0.05),
    ] {
        let (arrivals, mut openings) = (Arrivals::new(1), Openings::default());
        arrivals.tick(lag_ms * MILLISECOND);
        (0..9000).for_each(|_| openings.add(&arrivals, async {}));
        let mut from = None;
        while from.is_none_or(|(began, _): (Instant, _)| began.elapsed() < Duration::from_secs(5)) {
            work(slice_ms * MILLISECOND);
            yield_now().await;
            let done = openings.waits.lock().len();
            from = from.or((done > 200).then(|| (Instant::now(), done)));
        }
        let (began, before) = from.unwrap();
        let share = (openings.waits.lock().len() - before) as f64 / began.elapsed().as_millis() as f64;
        assert!(shares.contains(&share), "{share} beside slices of {slice_ms} ms, {lag_ms} ms late");
    }
}

/// Those that have begun all hear from the source at one moment.
#[tokio::test(start_paused = true)]
async fn work_that_comes_back_together_does_not_fill_a_round() {
    let (arrivals, mut openings) = (Arrivals::new(1), Openings::default());
    (0..100).for_each(|_| openings.add(&arrivals, async {}));
    sleep(Duration::from_secs(1)).await;
    let answer = Instant::now() + 50 * MILLISECOND;
    (0..250).for_each(|_| openings.add(&arrivals, tokio::time::sleep_until(answer)));
    tokio::time::sleep_until(answer - MILLISECOND).await;
    work(MILLISECOND);
    let mut rounds = Vec::new();
    while openings.waits.lock().len() < 350 {
        let began = Instant::now();
        yield_now().await;
        rounds.push(began.elapsed());
    }
    assert!(rounds.iter().all(|round| *round <= 20 * MILLISECOND), "{rounds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_new_query_passes_a_takeover_and_those_who_lack_a_change_pass_those_who_do_not() {
    let (arrivals, order) = (Arrivals::new(1), Arc::new(Mutex::new(Vec::new())));
    let mut tasks = JoinSet::new();
    let needs = [(Need::Nothing, 1000, 16), (Need::Takeover, 1000, 16), (Need::Opening, 20, 1)];
    for (need, queries) in needs.into_iter().flat_map(|(need, count, queries)| vec![(need, queries); count]) {
        let (arrivals, order) = (arrivals.clone(), order.clone());
        tasks.spawn(async move {
            arrivals.enter(need, queries).await.run(async { order.lock().push(need) }).await
        });
    }
    while tasks.join_next().await.is_some() {}
    let order = order.lock();
    let last = |need| order.iter().rposition(|it| *it == need).unwrap();
    assert!(last(Need::Opening) < 500 && last(Need::Takeover) < 1030, "{order:?}");
}

#[tokio::test(start_paused = true)]
async fn a_takeover_gets_three_quarters_of_the_time_however_long_the_steps_of_new_queries_are() {
    let (arrivals, mut openings, mut takeovers) = (Arrivals::new(1), Openings::default(), JoinSet::new());
    (0..3000).for_each(|_| openings.add(&arrivals, async {}));
    for arrivals in vec![arrivals; 3000] {
        takeovers.spawn(async move {
            arrivals.enter(Need::Takeover, 12).await.run(async { work(MILLISECOND) }).await
        });
    }
    takeovers.join_all().await;
    let opened = openings.waits.lock().len();
    assert!((800..1300).contains(&opened), "{opened}");
}

/// Those of the burst are left behind by the later ones, which come as fast as they are served.
#[tokio::test(start_paused = true)]
async fn a_burst_of_resumes_is_served_in_time_though_newer_ones_keep_coming() {
    let (arrivals, start, mut tasks) = (Arrivals::new(1), Instant::now(), JoinSet::new());
    while start.elapsed() < Duration::from_secs(10) {
        while tasks.len() <= 500 + start.elapsed().as_millis() as usize {
            let (arrivals, began) = (arrivals.clone(), Instant::now());
            tasks.spawn(async move {
                arrivals.enter(Need::Resume, 1).await.run(async { work(MILLISECOND) }).await;
                began.elapsed()
            });
        }
        yield_now().await;
    }
    let longest = tasks.join_all().await.into_iter().max().unwrap();
    assert!(longest < PROMISED_DELAY, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn queries_that_wait_for_a_locked_table_are_bounded_and_soon_let_others_pass() {
    let (arrivals, mut openings) = (Arrivals::new(1), Openings::default());
    let begun = Arc::new(AtomicUsize::new(0));
    for begun in vec![begun.clone(); 10_000] {
        openings.add(&arrivals, async move {
            begun.fetch_add(1, Relaxed);
            pending().await
        });
    }
    sleep(BRIEF / 2).await;
    assert_eq!(begun.load(Relaxed), PLACES / Need::Opening.places());
    openings.add(&arrivals, async {});
    sleep(BRIEF).await;
    assert_eq!(openings.waits.lock().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_backlog_falls_once_no_more_arrive() {
    let (arrivals, mut openings, mut backlogs) = (Arrivals::new(1), Openings::default(), Vec::new());
    (0..10_000).for_each(|_| openings.add(&arrivals, async {}));
    for _ in 0..90 {
        sleep(TICK).await;
        arrivals.tick(Duration::ZERO);
        backlogs.push(arrivals.backlog().as_secs());
    }
    assert!(backlogs[45] >= 4 && backlogs[85] <= 1, "{backlogs:?}");
}

#[tokio::test(start_paused = true)]
async fn those_who_leave_give_up_their_places_and_their_work_never_begins() {
    let (arrivals, mut openings) = (Arrivals::new(1), Openings::default());
    (0..PLACES).for_each(|_| openings.add(&arrivals, pending()));
    (0..1000).for_each(|_| openings.add(&arrivals, async { unreachable!("its client has left") }));
    sleep(BRIEF / 2).await;
    assert_eq!(arrivals.backlog(), BRIEF / 2);
    openings.tasks.abort_all();
    while let Some(outcome) = openings.tasks.join_next().await {
        assert!(outcome.unwrap_err().is_cancelled());
    }
    let state = arrivals.0.state.lock();
    assert!(state.queues.iter().all(|it| it.waiting.is_empty() && it.places_taken == 0));
}
