//! Which queries are refused in a database whose time zone is not UTC.

use sv_model::{Catalog, Clock};
use sv_query::{Grouping, Narrowing, Origin, Shape};

use crate::schema::{catalog, plan, shape, table};

fn in_zone(zone: Option<&str>) -> Catalog {
    let columns = [
        "id int4",
        "at timestamptz",
        "ats timestamptz[]",
        "local timestamp",
        "day date",
        "span interval",
        "data jsonb",
    ];
    Catalog { zone: zone.map(String::from), ..catalog([table(1, "t", &columns), Clock::table()]) }
}

#[test]
fn a_filter_that_depends_on_the_zone_is_refused_only_outside_utc() {
    for filter in [
        "at >= '2027-01-05'",
        "at IN ('2027-01-05 10:00Z', '2027-01-05 10:00')",
        "ats && '{\"2027-01-05 10:00 BC\"}'",
        "(id, at) < (1, '2027-01-05T10:00:00')",
        "at::date = '2027-01-05'",
        "at::time < '12:00'",
        "concat(at) LIKE '2027%'",
        "at > local",
        "day = timestamptz '2027-01-05 00:00Z'",
        "day = ANY (ats)",
        "coalesce(at, day) IS NULL",
        "at IN (SELECT local FROM t)",
        "EXISTS (SELECT FROM t u WHERE u.at = t.day)",
        "extract(minute FROM at) = 0",
        "date_trunc('hour', at) = at",
        "date_trunc('month', day) = at",
        "(data ->> 'at')::timestamptz > at",
        "at + span > at",
        "at < now() + interval '7 days'",
    ] {
        let shape = shape("t", filter, &[]);
        plan(&in_zone(None), &shape).expect(filter);
        let refusal = plan(&in_zone(Some("Asia/Tokyo")), &shape).expect_err(filter);
        assert!(refusal.message.contains("Asia/Tokyo"), "{filter}: {refusal}");
    }
}

#[test]
fn what_the_refusals_advise_is_accepted_and_so_is_all_that_needs_no_zone() {
    for filter in [
        "at BETWEEN '2027-01-05 00:00+11' AND 'infinity' AND at <> 'epoch' AND at <> '2027-01-05 01:00-05:30'",
        "(at, id) < ('2027-01-05T10:00:00.000Z', 7)",
        "at = ANY ('{\"2027-01-05 10:00 UTC\",NULL}') OR at IS DISTINCT FROM NULL",
        "day = '2027-01-05' AND local > day + interval '1 month' AND extract(hour FROM local) < 12",
        "(at AT TIME ZONE 'UTC' + interval '11 hours')::date = '2027-01-05'",
        "(data ->> 'at')::timestamp AT TIME ZONE 'UTC' > at",
        "at < now() + interval '168 hours' AND at > date_trunc('minute', now())",
        "at < (now() AT TIME ZONE 'UTC' + interval '1 month') AT TIME ZONE 'UTC'",
        "at - ats[1] > interval '1 day' AND extract(epoch FROM at) > 0",
        "(id, at) IN (SELECT id, at FROM t)",
    ] {
        plan(&in_zone(Some("Asia/Tokyo")), &shape("t", filter, &[])).expect(filter);
    }
    let origins = [(1, Origin::Client), (2, Origin::Client)].into();
    let unasked = Shape { origins, ..shape("t", "at + $1::interval > $2", &[]) };
    assert!(plan(&in_zone(Some("Asia/Tokyo")), &unasked).unwrap().0.may_use_zone());
}

#[test]
fn a_clients_filter_and_an_aggregate_are_refused_too() {
    let (catalog, all, filter) =
        (in_zone(Some("Asia/Tokyo")), shape("t", "true", &[]), Some("at > day".into()));
    let narrowing = Some(Narrowing { filter, ..Narrowing::default() }.into());
    let grouping = Grouping::new(Some("at::date AS it"), None, None).unwrap();
    for refusal in [
        plan(&catalog, &Shape { narrowing, ..all.clone() }).unwrap_err(),
        plan(&catalog, &Shape { grouping, ..all }).unwrap_err(),
    ] {
        assert!(refusal.message.contains("Asia/Tokyo"), "{refusal}");
    }
}

#[test]
fn the_advice_for_a_truncated_date_can_be_followed() {
    let plan = |left| plan(&in_zone(Some("Asia/Tokyo")), &shape("t", &format!("{left} = '2027-01-01'"), &[]));
    let (refusal, advised) =
        (plan("date_trunc('month', day)").unwrap_err(), "date_trunc('month', day::timestamp)");
    assert!(refusal.message.contains(advised), "{refusal}");
    plan(advised).unwrap();
}
