//! A query with a client's filter has the access paths of its scope.

use sv_model::Catalog;
use sv_query::{Keys, Narrowing, Origin, Plan, Shape, Window};

use crate::schema::{self, altered, shape};

/// `$1` is a claim that is a list.
const RIVALS: [&str; 4] = [
    "tags @> '{1}' AND tags && $1",
    "(a IN (1, 2) OR b IN (1, 2)) AND (a = ANY ($1) OR b = ANY ($1))",
    "a IN (1, 2) AND a = ANY ($1) OR b = 7",
    "NOT done AND (done OR a = 1) AND a IN (SELECT b FROM tasks WHERE a = ANY ($1))",
];

fn tasks() -> Catalog {
    let table =
        schema::table(1, "tasks", &["id int4", "a int4", "b int4", "tags int4[]", "done bool", "title text"]);
    altered(&schema::catalog([table]), 1, |tasks| {
        for column in &mut tasks.columns {
            column.indexed = true;
            column.hints.operators = ["=", "@>", "&&"].map(String::from).into();
        }
    })
}

fn narrowed(permission: &str, filter: &str) -> Shape {
    let narrowing = Some(Box::new(Narrowing { filter: Some(filter.into()), ..Narrowing::default() }));
    Shape { narrowing, origins: [(1, Origin::ClaimList)].into(), ..shape("tasks", permission, &["{2,3}"]) }
}

fn plan(catalog: &Catalog, shape: &Shape) -> Plan {
    schema::plan(catalog, shape).unwrap().0
}

#[test]
fn both_take_the_claim_of_two_rival_keys() {
    let keys = |shape: &Shape| {
        let (plan, params) = schema::plan(&tasks(), shape).unwrap();
        Vec::from_iter(plan.outer().paths.iter().map(|path| match path.keys {
            Keys::Constant(list) => (path.index.clone(), params.keys(list).to_vec()),
            Keys::Values(_) => (path.index.clone(), Vec::new()),
        }))
    };
    for permission in RIVALS {
        let query = narrowed(permission, "title <> ''");
        let scope = query.scope().unwrap();
        assert_eq!(keys(&query), keys(&scope), "{permission}");
        for query in [query, narrowed(permission, "a = 2")] {
            assert!(plan(&tasks(), &query).has_paths_of(&plan(&tasks(), &scope)), "{permission}");
        }
    }
}

#[test]
fn paths_that_other_statistics_or_a_key_of_the_clients_have_chosen_are_not_the_scopes() {
    let query = narrowed("(a = ANY ($1) OR b = 1) AND (a = ANY ($1) OR id = 1)", "title <> ''");
    let scope = plan(&tasks(), &query.scope().unwrap());
    let without = |slot: usize| altered(&tasks(), 1, |tasks| tasks.columns[slot].indexed = false);
    assert!(plan(&tasks(), &query).has_paths_of(&scope));
    assert!(!plan(&without(2), &query).has_paths_of(&plan(&without(0), &query.scope().unwrap())));
    let by_id = plan(&tasks(), &narrowed(query.filter.as_deref().unwrap(), "id = 5"));
    assert!(by_id.has_clients_keys() && !by_id.has_paths_of(&scope));
}

/// The numbers are those of the build that could give a query and its scope different paths.
#[test]
fn only_the_clients_that_a_lens_may_have_given_wrong_rows_must_refetch() {
    let mine = "a IN (SELECT id FROM tasks WHERE b = ANY ($1))";
    let tagged = format!("{mine} AND tags && '{{1,2}}'");
    let window = Window::new(Some("id".into()), Some("5")).unwrap();
    let queries = [
        (narrowed(RIVALS[0], "title <> ''"), true, 0x47a84407693cde28),
        (narrowed(RIVALS[1], "title <> ''"), true, 0xa1b7e0160b91c240),
        (narrowed(RIVALS[2], "title <> ''"), true, 0xe99f302334fe4a2c),
        (narrowed(&tagged, "a = 7"), true, 0x6b3eb71b330b79d0),
        (narrowed(&format!("{tagged} AND a IN (1, 2)"), "title <> ''"), true, 0x9a0ea807af161053),
        (narrowed(&tagged, "title <> ''"), false, 0x1f62d18c2255bb76),
        (narrowed(&format!("{mine} AND NOT done"), "a = 7"), false, 0xf67b64f2becd08b2),
        (narrowed(&format!("{mine} OR b = 1"), "a = 7"), false, 0xfa5293a91a86f5c3),
        (Shape { window, ..narrowed(RIVALS[0], "title <> ''") }, false, 0x6aa8e0c4d3185f67),
        (Shape { narrowing: None, ..narrowed(RIVALS[0], "") }, false, 0x07dad324bcdc52d1),
    ];
    for (query, is_new, earlier) in queries {
        let version = u64::from_be_bytes(*plan(&tasks(), &query).version.first_chunk().unwrap());
        assert_eq!(version != earlier, is_new, "{query:?}");
    }
}

/// The numbers are that build's too.
#[test]
fn a_side_of_an_or_that_is_false_for_the_user_hides_no_wrong_rows() {
    let mine = "a IN (SELECT id FROM tasks WHERE b = ANY ($1))";
    let is_admin = "9 = ANY ($1::int4[])";
    for (permission, filter, is_new, earlier) in [
        (format!("({is_admin} OR {mine}) AND tags && '{{1,2}}'"), "a = 7", true, 0xc92fbf0f6d410720),
        (format!("{is_admin} OR {mine} AND (b = 1 OR id = 1)"), "a = 7", true, 0x7f7c0022291857ad),
        (format!("{is_admin} OR {}", RIVALS[1]), "title <> ''", true, 0x162cad321147ea99),
        (format!("{is_admin} OR {mine}"), "a = 7", false, 0x654b3afb2e3b503c),
    ] {
        let plan = plan(&tasks(), &narrowed(&permission, filter));
        let version = u64::from_be_bytes(*plan.version.first_chunk().unwrap());
        assert_eq!(version != earlier, is_new, "{permission}");
    }
}
