use sv_limits::{Account, Charged, Class, Full, Weigh};

#[test]
fn caches_are_refused_before_work_is() {
    let account = Account::new(800);
    let _cache = account.reserve(Class::Cache, 700).unwrap();
    assert_eq!(account.reserve(Class::Cache, 1).err(), Some(Full));
    let _work = account.reserve(Class::Work, 100).unwrap();
    assert_eq!(account.reserve(Class::Work, 1).err(), Some(Full));
    assert_eq!(account.reserve(Class::Work, usize::MAX).err(), Some(Full));
    assert_eq!((account.used(), account.cached()), (800, 700));
}

#[test]
fn caches_share_the_excess_by_their_sizes_and_free_no_more_than_they_have() {
    let account = Account::new(800);
    let _caches = [300, 100].map(|bytes| account.reserve(Class::Cache, bytes).unwrap());
    let mut views = account.reserve(Class::Work, 200).unwrap();
    assert_eq!(account.to_evict(300), 0);
    views.resize(280).unwrap();
    assert_eq!([300, 100].map(|own| account.to_evict(own)), [60, 20]);
    views.record(5000);
    assert_eq!([300, 100].map(|own| account.to_evict(own)), [300, 100]);
    assert_eq!(account.reserve(Class::Work, 1).err(), Some(Full));
}

#[test]
fn a_cache_may_grow_to_the_mark_at_which_it_would_evict_and_work_counts_on_its_room() {
    let account = Account::new(800);
    let (_cache, mut work) = (account.reserve(Class::Cache, 400).unwrap(), account.open(Class::Work));
    let mut with_work = |bytes| {
        work.record(bytes);
        (account.allowance(400), account.room_for_work(), account.is_full())
    };
    assert_eq!(
        [100, 350, 351, 900].map(&mut with_work),
        [(500, 700, false), (250, 450, false), (249, 449, true), (0, 0, true)]
    );
}

#[test]
fn a_user_is_held_to_both_limits_and_a_refusal_leaves_nothing_behind() {
    let process = Account::new(100);
    let [ada, ben] = [60, 60].map(|limit| process.child(limit));
    let mut of_ada = ada.reserve(Class::Work, 60).unwrap();
    assert_eq!(of_ada.resize(61), Err(Full));
    assert_eq!(ben.reserve(Class::Work, 41).err(), Some(Full));
    assert_eq!([&process, &ada, &ben].map(Account::used), [60, 60, 0]);
    drop(of_ada);
    assert_eq!([&process, &ada].map(Account::used), [0, 0]);
}

#[test]
fn threads_never_take_an_account_past_its_limit() {
    let process = Account::new(1000);
    std::thread::scope(|threads| {
        for size in [7, 90, 333, 600] {
            let (process, user) = (&process, process.child(900));
            threads.spawn(move || {
                for _ in 0..20_000 {
                    let _held = [(); 3].map(|()| user.reserve(Class::Work, size));
                    assert!(process.used() <= 1000);
                }
            });
        }
    });
    assert_eq!(process.used(), 0);
}

struct Text(String);

impl Weigh for Text {
    fn heap_bytes(&self) -> usize {
        self.0.len()
    }
}

#[test]
fn a_value_that_outgrows_the_account_is_reported_and_stays_charged_until_it_is_dropped() {
    let account = Account::new(1000);
    let mut text = Charged::new(&account, Class::Work, Text(String::new())).unwrap();
    let empty = account.used();
    assert_eq!(text.change(|text| text.0 = "a".repeat(500)).1, Ok(()));
    assert_eq!(text.change(|text| text.0 = "a".repeat(1500)).1, Err(Full));
    assert_eq!((account.used(), text.bytes()), (empty + 1500, empty + 1500));
    drop(text);
    assert_eq!(account.used(), 0);
}
