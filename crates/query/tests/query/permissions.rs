//! A filter that is a permission keeps its meaning through a migration, or is refused.

use sv_model::Catalog;
use sv_query::{Permission, Shape};

use crate::schema::{self, altered, shape};

fn catalog(members: &[&str]) -> Catalog {
    schema::catalog([
        schema::table(1, "tasks", &["id int4", "project_id int4", "member int4"]),
        schema::table(2, "members", &[&["id int4", "member int4", "active bool"], members].concat()),
        schema::table(3, "projects", &["id int4"]),
    ])
}

fn is_refused(catalog: &Catalog, permission: Permission, filter: &str, advice: &str) -> bool {
    let planned = schema::plan(catalog, &Shape { permission, ..shape("tasks", filter, &["1"]) });
    planned.inspect_err(|error| assert!(error.message.contains(advice), "{filter}: {error}")).is_err()
}

#[test]
fn an_outer_column_that_a_new_one_could_capture_is_refused() {
    let (before, after) = (catalog(&["project int4"]), catalog(&["project int4", "project_id int4"]));
    // As after a `TRUNCATE`, nothing says that the outer table ever had the column.
    let moved = altered(&after, 1, |tasks| _ = tasks.columns.remove(1));
    for filter in [
        "EXISTS (SELECT FROM members WHERE project = project_id AND member = $1)",
        "NOT EXISTS (SELECT FROM members m WHERE project_id = m.project AND member = $1)",
        "EXISTS (SELECT FROM members WHERE project = project_id + 0 AND member = $1)",
        "member = $1 OR id IN (SELECT id FROM members WHERE project = project_id)",
        "EXISTS (SELECT FROM members m JOIN projects p ON p.id = m.id AND m.project = project_id)",
        "EXISTS (SELECT FROM members m JOIN projects p ON p.id = m.id WHERE p.id = project_id)",
        "EXISTS (SELECT FROM projects p, members m WHERE project_id = p.id AND (m.id = p.id AND m.member = $1))",
        "EXISTS (SELECT FROM members m WHERE m.active = (project_id IN (SELECT id FROM projects)))",
        "EXISTS (SELECT FROM members m WHERE m.active = EXISTS (SELECT FROM projects p WHERE p.id = project_id))",
    ] {
        let refusals = |catalog| {
            [Permission::None, Permission::ByProxy, Permission::Named]
                .map(|permission| is_refused(catalog, permission, filter, "qualify \""))
        };
        assert_eq!(refusals(&before), [false, false, true], "{filter}");
        assert_eq!(refusals(&after), [false, true, true], "{filter}");
        assert_eq!(refusals(&moved), [false, true, true], "{filter}");
    }
}

#[test]
fn any_comparison_that_was_meant_for_the_outer_table_is_refused() {
    let catalog = catalog(&["project int4", "project_id int4"]);
    for condition in [
        "m.project_id = project_id OR m.active",
        "m.project = project_id OR m.active",
        "(m.id, m.project_id) = (id, project_id)",
        "m.project_id >= project_id",
        "project_id >= project_id",
        "m.project_id - project_id >= 0",
        "0 <> (project_id & m.project_id)",
        "m.project_id IS NOT DISTINCT FROM project_id",
        "project_id BETWEEN m.project AND 9",
        "project_id IN (m.project_id, 9)",
        "project_id = ANY(ARRAY[m.project_id])",
        "nullif(m.project_id, project_id) IS NULL",
        "CASE project_id WHEN m.project_id THEN true END",
    ] {
        let filter = format!("EXISTS (SELECT FROM members m WHERE m.member = $1 AND ({condition}))");
        let refusals = [Permission::None, Permission::ByProxy, Permission::Named]
            .map(|permission| is_refused(&catalog, permission, &filter, "qualify \""));
        assert_eq!(refusals, [false, true, true], "{filter}");
    }
}

#[test]
fn a_name_that_can_only_be_the_inner_one_need_not_be_qualified() {
    let catalog = catalog(&["project int4", "project_id int4"]);
    for filter in [
        "project_id IN (SELECT project_id FROM members WHERE member = $1)",
        "EXISTS (SELECT FROM members WHERE project_id = tasks.project_id AND member = $1)",
        "EXISTS (SELECT FROM members WHERE members.project = members.project_id AND member = $1)",
        "EXISTS (SELECT FROM members WHERE member = $1 AND (active OR project = project_id))",
        "EXISTS (SELECT FROM members m JOIN projects p ON p.id = m.id AND p.id = m.project_id)",
        "project_id IN (SELECT p.id FROM projects p JOIN members ON p.id = project_id WHERE member = $1)",
    ] {
        assert!(!is_refused(&catalog, Permission::Named, filter, ""), "{filter}");
    }
}

#[test]
fn row_security_on_any_of_its_tables_refuses_a_named_shape_with_no_claim() {
    let (open, filter) = (catalog(&[]), "id IN (SELECT id FROM members WHERE member = $1)");
    assert!(!is_refused(&open, Permission::NamedWithoutClaim, filter, ""));
    for table in [1, 2] {
        let secured = altered(&open, table, |table| table.row_security = true);
        assert!(is_refused(&secured, Permission::NamedWithoutClaim, filter, "public = true"));
        assert!(!is_refused(&secured, Permission::Named, filter, ""));
        let (plan, _) = schema::plan(&open, &shape("tasks", filter, &["1"])).unwrap();
        assert!(plan.may_lose_a_name(&open, &secured) && !plan.may_lose_a_name(&secured, &secured));
    }
}
