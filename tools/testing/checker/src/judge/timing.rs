use crate::Micros;

/// How much of the time from `from` to `until` lies outside every excuse. `excuses` are sorted.
pub(super) fn calm_time(from: Micros, until: Micros, excuses: &[(Micros, Micros)]) -> Micros {
    let (mut calm, mut reached) = (0, from);
    for &(start, end) in excuses {
        calm += start.min(until).saturating_sub(reached);
        reached = reached.max(end);
    }
    calm + until.saturating_sub(reached)
}

#[test]
fn overlapping_excuses_count_once() {
    assert_eq!(calm_time(10, 100, &[(0, 5), (20, 50), (30, 40), (45, 60), (90, 200), (300, 400)]), 40);
    assert_eq!(calm_time(10, 100, &[]), 90);
}
