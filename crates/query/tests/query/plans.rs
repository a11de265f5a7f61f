//! Which paths are chosen, what is shared, and what a migration disturbs.

use sv_model::{Catalog, Position, TypeKind};
use sv_query::{Charge, Keys, Narrowing, Origin, Params, Plan, Query, Shape};

use crate::schema::{self, altered, kestrel, shape};

const VISIBLE: &str = "project_id IN (SELECT project_id FROM team_projects WHERE team_id IN \
                       (SELECT team_id FROM team_members WHERE user_id = $1))";
const ACTIVE: &str = "project_id IN (SELECT id FROM projects WHERE org_id = 1 AND NOT archived)";

fn plan(catalog: &Catalog, filter: &str) -> (Plan, Params) {
    schema::plan(catalog, &shape("tasks", filter, &["7", "8"])).unwrap()
}

/// Each select's paths, with `!` if it is keyed.
fn routes(catalog: &Catalog, filter: &str) -> String {
    routes_of(catalog, &shape("tasks", filter, &["7", "8"]))
}

fn routes_of(catalog: &Catalog, shape: &Shape) -> String {
    let (plan, params) = schema::plan(catalog, shape).unwrap();
    let selects = plan.selects.iter().map(|select| {
        let paths = select.paths.iter().map(|path| {
            let column = |(slot, _): &(u16, _)| &*catalog.tables[&select.table].column(*slot).unwrap().name;
            let by = path.index.by.0.iter().map(column).collect::<Vec<_>>().join(",");
            match path.keys {
                Keys::Constant(constant) => {
                    format!("{by}={:?}", params.keys(constant)).replace(['"', '[', ']'], "")
                }
                Keys::Values(select) => format!("{by}=#{select}"),
            }
        });
        paths.collect::<Vec<_>>().join(" | ") + if select.keyed { "!" } else { "" }
    });
    selects.collect::<Vec<_>>().join("; ")
}

#[test]
fn filters_take_their_most_selective_path() {
    let members = "assignee_id IN (SELECT user_id FROM team_members WHERE team_id = $1)";
    for (filter, expected) in [
        (VISIBLE, "project_id=#1!; team_id=#2!; user_id=7!"),
        (&format!("assignee_id = $1 AND {ACTIVE}"), "assignee_id=7; org_id=1!"),
        (&format!("{VISIBLE} AND assignee_id = $1"), "assignee_id=7; team_id=#2!; user_id=7!"),
        (&format!("label_id = $2 AND {members}"), "label_id=8; team_id=7!"),
        (&format!("done = false AND {ACTIVE}"), "project_id=#1!; org_id=1!"),
        (&format!("mood = 'ok' AND {ACTIVE}"), "project_id=#1; org_id=1!"),
        (&format!("assignee_id = 3 OR {ACTIVE}"), "assignee_id=3 | project_id=#1!; org_id=1!"),
        (&format!("NOT {ACTIVE}"), "=; org_id=1!"),
        ("label_id = 1 AND id = 2", "id=2"),
        ("label_id = 2 OR label_id IN (1, 2.0, 2.5, NULL, 9999999999)", "label_id=1, 2!"),
        ("(label_id = 1 AND done) OR (label_id = 2 AND id > 3)", "label_id=1, 2"),
        ("label_id = 1 OR id > 3", "="),
        ("label_id = 1 OR 1 = 0", "label_id=1!"),
        ("label_id = ANY('{}')", "label_id=!"),
        ("NOT done", "done=f!"),
        ("label_id = (SELECT org_id FROM projects WHERE id = $1)", "label_id=#1!; id=7!"),
        ("(SELECT org_id FROM projects p WHERE p.id = tasks.project_id) = $1", "project_id=#1!; org_id=7!"),
        ("CASE WHEN done THEN assignee_id = $1 ELSE label_id = $2 END", "assignee_id=7 | label_id=8"),
        ("CASE WHEN $1 = '' THEN title > 'a' ELSE label_id = $2 END", "label_id=8"),
        ("title IS NULL", "=!"),
    ] {
        assert_eq!(routes(&kestrel(), filter), expected, "{filter}");
    }
    let (never, params) = plan(&kestrel(), "1 = 0");
    assert!(matches!(never.selects[0].paths[0].keys, Keys::Constant(it) if params.keys(it).is_empty()));
}

#[test]
fn a_path_from_a_claim_is_taken_before_one_that_the_client_chose() {
    // No key that the client gives is unique.
    let widen = |table: &mut sv_model::Table| {
        table.columns[0].distinct = Some(1000);
        table.primary_key.push(table.columns.len() as u16 - 1)
    };
    let catalog = altered(&altered(&kestrel(), 1, widen), 3, widen);
    let visible = "project_id=#1; team_id=#2!; user_id=7!";
    let joined = "project_id IN (SELECT project_id FROM team_projects p \
                  JOIN team_members m ON m.team_id = p.team_id WHERE user_id = $1)";
    let nested = "project_id IN (SELECT project_id FROM team_projects WHERE id = $2 AND team_id = $1)";
    for (filter, expected) in [
        (&*format!("{VISIBLE} AND label_id = $2"), visible),
        (&format!("id IN ($2, 3) AND {VISIBLE}"), visible),
        (&format!("id = $2::int + $1::int AND {joined}"), visible),
        (&format!("{nested} AND id = $2"), "project_id=#1; team_id=7"),
        ("(id, assignee_id) = ($2, $1)", "assignee_id=7"),
        ("id = ANY(ARRAY[$2]::int[]) AND (assignee_id = $1 OR done)", "assignee_id=7 | done=t"),
        ("(id = $2 AND assignee_id = $1) OR (id = $2 AND label_id = $1)", "assignee_id=7 | label_id=7"),
        ("(label_id = $1 OR label_id = $2) AND assignee_id = $1", "assignee_id=7"),
        // With no path from a claim, cost decides.
        ("assignee_id + 0 = $1 AND label_id = 3 AND id = $2", "id=8"),
    ] {
        let origins = [(1, Origin::Claim), (2, Origin::Client)].into();
        let named = Shape { origins, ..shape("tasks", filter, &["7", "8"]) };
        assert_eq!(routes_of(&catalog, &named), expected, "{filter}");
    }
}

#[test]
fn a_clients_key_is_used_only_if_it_is_unique_admitted_or_listed() {
    let catalog =
        altered(&kestrel(), 1, |tasks| tasks.columns[..4].iter_mut().for_each(|it| it.indexed = true));
    let of_org = "project_id IN (SELECT id FROM projects WHERE org_id = $1)";
    for (filter, narrowing, listed, expected, charge) in [
        (VISIBLE, "id = 3", None, "id=3; team_id=#2!; user_id=7!", Charge::Lookups(1)),
        ("assignee_id = $1", "id IN (1, 2, 3) AND done", None, "id=1, 2, 3", Charge::Lookups(4)),
        ("assignee_id = $1", "label_id = 3", None, "assignee_id=7", Charge::Nothing),
        ("status = $1", "label_id = 3", None, "status=7", Charge::Nothing),
        ("status = $1", "label_id = 3", Some("label_id"), "label_id=3", Charge::Bytes),
        ("label_id IN ($1, 2, 3)", "label_id IN (3, 4)", None, "label_id=3", Charge::Nothing),
        (of_org, "project_id = 3", None, "project_id=#1; id=3", Charge::Lookups(1)),
        ("title <> $1", "label_id = 3", None, "=", Charge::Nothing),
        // A shape that hides nothing admits every key, but Postgres must have an index for it.
        ("$1 = 7", "label_id = 3", None, "label_id=3", Charge::Bytes),
        ("$1 = 7", "title = 'a'", None, "=", Charge::Nothing),
    ] {
        let named = Shape {
            origins: [(1, Origin::Claim)].into(),
            narrowing: Some(Narrowing { filter: Some(narrowing.into()), ..Narrowing::default() }.into()),
            lookup_columns: listed.map(Box::from),
            ..shape("tasks", filter, &["7"])
        };
        let found = (routes_of(&catalog, &named), schema::plan(&catalog, &named).unwrap().0.charge);
        assert_eq!(found, (expected.into(), charge), "{filter}, narrowed by {narrowing}");
    }
}

#[test]
fn a_derived_key_from_a_claim_is_taken_before_one_that_the_client_chose() {
    let columns = ["id int4", "label text", "readers int4[]", "doc jsonb", "path text", "level int4"];
    let catalog = altered(&schema::catalog([schema::table(1, "tasks", &columns)]), 1, |tasks| {
        for column in &mut tasks.columns {
            column.indexed = true;
            column.hints.operators = ["=", ">=", "~>=~", "@>", "?"].map(String::from).into();
        }
    });
    for (condition, expected) in [
        ("$1 = ANY (readers)", "readers=7"),
        ("$1::int8 = ANY (readers)", "readers=7"),
        ("readers && ARRAY[$1::int, 0]", "readers=0, 7"),
        ("readers @> ARRAY[$1::int]", "readers=7"),
        ("doc ? $1", "doc=7"),
        ("path LIKE $1 || '/%'", "path=7/"),
        ("level BETWEEN $1 AND $1", "level=7"),
        ("($1 = ANY (readers) OR level = 0)", "readers=7 | level=0"),
        ("$1 = ANY (readers) AND doc ? $2", "readers=7"),
        // The client has a hand in this key.
        ("readers && ARRAY[$1::int, $2::int]", "label,readers=8, 7, 8, 8!"),
    ] {
        let origins = [(1, Origin::Claim), (2, Origin::Client)].into();
        let named = Shape { origins, ..shape("tasks", &format!("{condition} AND label = $2"), &["7", "8"]) };
        assert_eq!(routes_of(&catalog, &named), expected, "{condition}");
    }
}

#[test]
fn hints_turn_a_filter_away_from_a_poor_column() {
    let filter = format!("status = 'open' AND {ACTIVE}");
    let few = altered(&kestrel(), 1, |tasks| {
        (tasks.columns[5].distinct, tasks.columns[5].indexed) = (Some(4), true)
    });
    let unindexed = altered(&kestrel(), 1, |tasks| tasks.columns[1].indexed = true);
    assert_eq!(routes(&kestrel(), &filter), "status=open; org_id=1!");
    assert_eq!(routes(&few, &filter), "project_id=#1; org_id=1!");
    assert_eq!(routes(&unindexed, &filter), "project_id=#1; org_id=1!");
}

#[test]
fn a_filter_that_postgres_has_an_index_for_is_not_a_scan() {
    let columns = [
        "id int4",
        "tenant int4",
        "owner int4",
        "x float8",
        "y float8",
        "name text",
        "tags int4[]",
        "doc jsonb",
    ];
    let plain =
        schema::catalog([schema::table(1, "tasks", &columns), schema::table(2, "admins", &["id int4"])]);
    let indexed = altered(&plain, 1, |tasks| {
        for column in &mut tasks.columns {
            column.indexed = true;
            column.hints.operators = ["=", ">=", "~>=~", "@>", "?"].map(String::from).into();
            column.hints.expressions = vec!["lower(name)".into(), "(doc ->> 'owner'::text)".into()];
        }
    });
    for (filter, with_indexes, without) in [
        ("owner = $1 AND tenant = $2", "tenant,owner=8, 7!", "owner=7"),
        ("x BETWEEN 100 AND 120", "x=12, 13, 14, 15", "="),
        ("x BETWEEN 0 AND 7 AND y > 8 AND y < 15", "x,y=0, 1", "="),
        ("name LIKE 'ab_d%'", "name=ab", "="),
        ("lower(name) = 'ann'", "name=ann!", "="),
        ("upper(name) = 'ANN'", "=", "="),
        ("$1 = ANY (tags)", "tags=7!", "="),
        ("tags && '{1,2}' AND tenant = 3", "tenant,tags=3, 1, 3, 2!", "tenant=3"),
        ("doc ? 'a'", "doc=a!", "="),
        ("doc ->> 'owner' = $1", "doc=7!", "="),
        ("doc ->> 'other' = $1", "=", "="),
        (
            "owner = $1 OR EXISTS (SELECT FROM admins WHERE id = $1)",
            "owner=7 | =#1!; id=7!",
            "owner=7 | =#1!; id=7!",
        ),
    ] {
        assert_eq!([routes(&indexed, filter), routes(&plain, filter)], [with_indexes, without], "{filter}");
    }
}

#[test]
fn a_long_value_is_never_in_one_key_with_the_elements_of_an_array() {
    let plain = schema::catalog([schema::table(1, "tasks", &["id int4", "folder text", "tags int4[]"])]);
    let catalog = altered(&plain, 1, |tasks| {
        for column in &mut tasks.columns {
            (column.indexed, column.hints.operators) = (true, ["=", "@>"].map(String::from).into());
        }
    });
    for (bytes, parts) in [(256, 2), (257, 1)] {
        let filter = format!("folder IN ('a', '{}') AND $1 = ANY (tags)", "x".repeat(bytes));
        let (plan, _) = plan(&catalog, &filter);
        let mut paths = plan.selects[0].paths.iter().chain(plan.selects[0].routes.iter().flatten());
        assert!(paths.all(|path| path.index.by.0.len() == parts), "{bytes} bytes");
    }
}

/// A fill would send Postgres the path once for each key.
#[test]
fn a_long_jsonb_path_is_never_a_key() {
    let catalog =
        altered(&schema::catalog([schema::table(1, "tasks", &["id int4", "doc jsonb"])]), 1, |tasks| {
            tasks.columns[1].hints.expressions = vec![format!("(doc #>> '{}'::text[])", "a".repeat(300))];
        });
    let path = |names, bytes| format!("doc #>> '{{{}}}'", vec!["a".repeat(bytes); names].join(","));
    for (text, is_key) in
        [(path(16, 16), true), (path(17, 1), false), (path(1, 257), false), (path(100_000, 1), false)]
    {
        let (plan, _) = plan(&catalog, &format!("{text} IN ('x', 'y')"));
        assert_eq!(plan.selects[0].paths[0].index.by.is_whole_table(), !is_key, "{text:.80}");
    }
}

#[test]
fn a_range_is_not_preferred_to_a_subquery_that_finds_fewer_rows() {
    let members = schema::table(1, "tasks", &["team_id int4", "user_id int4"]);
    let with = |teams, bounds: Option<[&str; 2]>| {
        altered(&schema::catalog([members.clone()]), 1, |members| {
            members.primary_key = vec![0, 1];
            for (column, distinct) in members.columns.iter_mut().zip([teams, 5000]) {
                (column.indexed, column.distinct) = (true, Some(distinct));
                column.hints.operators = vec![">=".into()];
                column.hints.bounds = bounds.map(|bounds| bounds.map(String::from));
            }
        })
    };
    let filter = "team_id BETWEEN 0 AND 999999 AND team_id IN (SELECT team_id FROM tasks WHERE user_id = $1)";
    for catalog in [with(50, None), with(10, Some(["1", "10"]))] {
        assert_eq!(routes(&catalog, filter), "team_id=#1; user_id=7!");
    }
}

#[test]
fn a_table_is_scanned_rather_than_reached_through_a_scan_of_a_vast_one() {
    let filter = "project_id IN (SELECT id FROM tasks WHERE title LIKE 'a%')";
    let with_rows = |rows| altered(&kestrel(), 1, |tasks| tasks.columns[0].distinct = Some(rows));
    assert_eq!(routes(&with_rows(50_000), filter), "project_id=#1!; =");
    assert_eq!(routes(&with_rows(3_000_000), filter), "=; =");
}

#[test]
fn exists_and_joins_use_the_views_of_the_nested_form() {
    let views = |filter: &str| {
        assert_eq!(routes(&kestrel(), filter), "project_id=#1!; team_id=#2!; user_id=7!");
        plan(&kestrel(), filter).0.selects[1..].iter().map(|select| select.paths[0].view).collect::<Vec<_>>()
    };
    let join = "FROM team_members m JOIN team_projects p ON p.team_id = m.team_id WHERE m.user_id = $1";
    assert_eq!(views(&format!("project_id IN (SELECT project_id {join})")), views(VISIBLE));
    assert_eq!(
        views(&format!("EXISTS (SELECT 1 {join} AND p.project_id = tasks.project_id)")),
        views(VISIBLE)
    );
}

#[test]
fn constants_are_not_part_of_a_plan() {
    let long =
        format!("label_id IN ({})", (0..20_000).map(|it| it.to_string()).collect::<Vec<_>>().join(","));
    let filters =
        ["label_id = $1", "7 = label_id", "label_id = ANY('{1,2}')", "label_id = 1 OR label_id = 3", &long];
    let plans = filters.map(|filter| plan(&kestrel(), filter));
    assert!(plans.iter().all(|(plan, _)| plan.digest == plans[0].0.digest));
    assert_eq!(plans[0].1, plans[1].1);
    assert_ne!(plans[0].1, plans[2].1);
    assert_ne!(plans[0].0.digest, plan(&kestrel(), "label_id <> 7").0.digest);
    assert!(plan(&kestrel(), &format!("assignee_id = $1 AND {VISIBLE}")).1.bytes() <= 100);
}

#[test]
fn only_a_migration_of_what_a_query_uses_disturbs_it() {
    let before = kestrel();
    let narrow = |filter: &str| Shape { columns: Some("id,\"title\"".into()), ..shape("tasks", filter, &[]) };
    let (plan, _) = schema::plan(&before, &narrow(&format!("mood = 'ok' AND {ACTIVE}"))).unwrap();
    let relabelled = altered(&before, 1, |tasks| {
        tasks.columns[7].ty.kind = TypeKind::Enum(vec!["new".into(), "ok".into()]);
    });
    assert!(plan.holds_in(&before) && plan.holds_in(&relabelled));
    assert!(plan.holds_in(&altered(&before, 1, |tasks| tasks.columns[3].schema_version = Position(9))));
    assert!(plan.holds_in(&altered(&before, 1, |tasks| drop(tasks.columns.pop()))));
    assert!(plan.holds_in(&altered(&before, 1, |tasks| tasks.columns[4].not_null = true)));
    assert!(plan.holds_in(&altered(&before, 3, |other| other.schema_version = Position(9))));

    assert!(!schema::plan(&before, &narrow("mood > 'ok'")).unwrap().0.holds_in(&relabelled));
    assert!(!plan.holds_in(&altered(&before, 1, |tasks| tasks.columns[4].name = "name".into())));
    assert!(!plan.holds_in(&altered(&before, 1, |tasks| tasks.columns[4].schema_version = Position(9))));
    assert!(!plan.holds_in(&altered(&before, 2, |projects| projects.schema_version = Position(9))));
    assert!(!plan.holds_in(&altered(&before, 2, |projects| projects.name.name = "other".into())));
    let rewritten = altered(&before, 2, |projects| projects.columns[2].schema_version = Position(9));
    let (after, _) = schema::plan(&rewritten, &narrow(&format!("mood = 'ok' AND {ACTIVE}"))).unwrap();
    assert!(!plan.holds_in(&rewritten));
    assert_eq!((plan.since, after.since), (Position(1), Position(9)));
    assert_ne!(plan.selects[1].paths[0].view, after.selects[1].paths[0].view);
}

/// Handles carry these, so a change here makes every client of an upgraded engine refetch.
#[test]
fn digests_are_the_same_in_every_build() {
    let filter = format!("lower(title) LIKE 'a%' AND id + 1 > $2 AND title IS NOT NULL AND {VISIBLE}");
    let (plan, _) = plan(&kestrel(), &filter);
    let hash = Query::parse(&shape("tasks", &filter, &["7", "8"])).unwrap().hash();
    let digests = [plan.digest, plan.selects[1].paths[0].view].map(u128::from_be_bytes);
    assert_eq!(
        format!("{hash:x} {digests:x?}"),
        "6ca10f2e41cbdc3e [24de8061425859b1b1062973fd012569, 78f63ae4907fd079ad548938923775cd]"
    );
}

#[test]
fn a_plan_explains_itself() {
    let catalog = altered(&kestrel(), 1, |tasks| tasks.columns[2].indexed = true);
    let (plan, params) = plan(&catalog, &format!("assignee_id = $1 AND {ACTIVE}"));
    let text = plan.explain(&params, &Default::default());
    assert!(text.contains("by (\"assignee_id\") = 7") && text.contains("through view"), "{text}");
    assert_eq!(
        plan.missing_indexes(&Default::default()),
        ["CREATE INDEX CONCURRENTLY ON \"public\".\"projects\" (\"org_id\");"]
    );
}

#[test]
fn a_list_of_all_the_columns_does_not_share_a_plan_with_no_list() {
    let (catalog, all) = (kestrel(), shape("projects", "true", &[]));
    let (plan, _) = schema::plan(&catalog, &all).unwrap();
    let names: Vec<_> = plan.table.columns.iter().map(|column| column.name.as_str()).collect();
    let (listed, _) = schema::plan(&catalog, &Shape { columns: Some(names.join(",")), ..all }).unwrap();
    assert_eq!(listed.columns, plan.columns);
    assert_ne!(listed.digest, plan.digest, "a new column must end one of them, and only one");
}

/// If the select that looks for a second row had no key, an engine that refuses scans would refuse the shape.
#[test]
fn a_correlated_scalar_subquery_on_a_unique_index_is_not_a_scan() {
    let catalog = altered(&kestrel(), 4, |members| members.columns[2].hints.unique_keys = vec![vec![2]]);
    let scans = |key: &str| {
        let filter = format!("(SELECT team_id FROM team_members m WHERE m.{key} = tasks.assignee_id) = $1");
        plan(&catalog, &filter).0.scanned_tables().count()
    };
    assert_eq!(scans("id"), 0);
    assert_eq!(scans("user_id"), 0, "the subquery's table is scanned");
}

#[test]
fn a_plan_knows_whether_it_relies_on_how_the_source_sorts() {
    let mut tasks = schema::table(1, "tasks", &["id int8", "title text"]);
    tasks.columns[1].collation.order = "en_US.UTF-8".into();
    let english = schema::catalog([tasks]);
    let relies = |filter| plan(&english, filter).0.uses_collation_report;
    assert!(relies("title < 'm'") && relies("id IN (SELECT id FROM tasks WHERE title < 'm')"));
    assert!(!relies("title = 'm'") && !relies("title COLLATE \"C\" < 'm'"));
}
