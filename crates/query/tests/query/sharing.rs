//! Plans that differ must not be taken for one another.

use sv_model::{Arrangement, Catalog, KeySpec, Position, TableId};
use sv_query::Plan;

use crate::schema::{self, altered, shape};

fn folders() -> Catalog {
    let table =
        schema::table(1, "folders", &["id int4", "readers int4[]", "kind text", "path text", "title text"]);
    altered(&schema::catalog([table]), 1, |folders| {
        for column in &mut folders.columns[..4] {
            column.indexed = true;
            column.hints.operators = ["=", "@>", "~>=~"].map(String::from).into();
        }
        folders.columns[2].distinct = Some(3);
    })
}

fn plan(filter: &str, params: &[&str]) -> Plan {
    schema::plan(&folders(), &shape("folders", filter, params)).unwrap().0
}

#[test]
fn a_plan_that_must_test_its_rows_has_another_digest_than_one_that_need_not() {
    let filter = "id IN (SELECT id FROM folders WHERE $1 = ANY (readers) \
        OR ($2 = ANY (readers) AND kind = 'public') OR (readers && $3 AND kind IN ('public', 'team')))";
    let long = format!("{{{}}}", Vec::from_iter((10..50).map(|it| it.to_string())).join(","));
    let [short, long] = ["{2,3}", &long].map(|groups| plan(filter, &["1", "400", groups]));
    assert!(short.selects[1].keyed && !long.selects[1].keyed);
    assert_ne!(short.digest, long.digest);
}

/// They have one digest, as in earlier builds, since handles carry it.
#[test]
fn a_plan_that_must_search_an_array_again_is_not_the_same_as_one_that_need_not() {
    let [one, two] = ["{1}", "{1,2}"].map(|readers| plan("readers @> $1", &[readers]));
    assert!(one.selects[0].keyed && !two.selects[0].keyed);
    assert!(one.digest == two.digest && !one.is_same_as(&two));
}

#[test]
fn a_digest_says_where_the_access_paths_end_and_the_routes_begin() {
    let filter = "(path LIKE $1 OR path LIKE $2 OR title LIKE $3) AND (path LIKE $4 OR path LIKE $5)";
    let alice = plan(filter, &["/finance%", "/h%", "plan%", "/hr/%", "/it/%"]);
    let bob = plan(filter, &["/x%", "/y%", "plan%", "/hr/%", "/finance/%"]);
    assert_ne!(alice.selects[0].paths.len(), bob.selects[0].paths.len());
    assert_ne!(alice.digest, bob.digest);
}

#[test]
fn every_two_plans_with_one_digest_are_the_same_whatever_their_constants() {
    let terms =
        ["path LIKE $1", "path LIKE $2", "title LIKE $1", "readers && $3", "kind = ANY ($4)", "id = 1"];
    let long = format!("{{{}}}", Vec::from_iter((0..70).map(|it| it.to_string())).join(","));
    for number in 0..terms.len().pow(3) {
        let [a, b, c] = [0, 1, 2].map(|place| terms[number / terms.len().pow(place) % terms.len()]);
        for filter in
            [format!("{a} AND {b} AND {c}"), format!("{a} AND {b} OR {c}"), format!("({a} OR {b}) AND {c}")]
        {
            let filter = if number % 2 == 0 {
                filter
            } else {
                format!("id IN (SELECT id FROM folders WHERE {filter})")
            };
            let plans = Vec::from_iter((0..16).map(|bits: usize| {
                let choices = [["a%", "abc%"], ["%", "abc%"], ["{1,2}", &long], ["{1,2}", &long]];
                plan(&filter, &[0, 1, 2, 3].map(|place| choices[place][bits >> place & 1]))
            }));
            for (one, other) in plans.iter().flat_map(|one| plans.iter().map(move |other| (one, other))) {
                assert!(
                    one.digest != other.digest
                        || format!("{:?}", one.selects) == format!("{:?}", other.selects),
                    "{filter}"
                );
            }
        }
    }
}

/// The numbers are those of the builds that gave some filters with an `OR` another user's plan.
#[test]
fn only_the_clients_that_an_earlier_build_may_have_given_wrong_rows_must_refetch() {
    let version = |filter| u128::from_be_bytes(plan(filter, &[]).version);
    assert_eq!(
        version("kind = 'a' AND id IN (SELECT id FROM folders WHERE path LIKE 'a%')"),
        0xf17ecbe217f5948a70e6ccfb2b329932
    );
    assert_ne!(version("kind = 'a' OR path LIKE 'a%'"), 0xe3ca340e685911f3ec8d071f3157b351);
    assert_ne!(
        version("id IN (SELECT id FROM folders WHERE kind = 'a' OR path LIKE 'a%')"),
        0xbe85fef3750c2c7e83982458778a6935
    );
}

#[test]
fn an_arrangement_is_not_taken_for_another_that_has_its_id() {
    let (wanted, mut catalog) = (plan("kind = 'a'", &[]).arrangements(), folders());
    let other = Arrangement { table: TableId(2), by: KeySpec::default() };
    catalog.arrangements.insert(wanted[0].id(), (other, Position(5)));
    assert_eq!(catalog.start_of_all(&wanted), None);
}
