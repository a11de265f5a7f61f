//! Related rows: further shapes whose rows are looked up by the columns of a query's own.
//!
//! A relation's shape is planned as if it were a query by itself, so its filter and its client's filter follow the usual
//! rules. Its plan then gets one access path in place of its own: the columns that link it to its parent.

mod implied;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::{
    Arrangement, ArrangementId, Catalog, Column, Cursor, Group, Key, KeyForm, KeySpec, Position, Row, Slot,
    Table,
};

use self::implied::{Sides, is_implied};
use crate::bind::has_own_form;
use crate::recipe::Recorder;
use crate::value::Ty;
use crate::{
    AccessPath, Charge, Collations, Index, Keys, Params, Plan, Query, QueryError, Select, SelectId, Shape,
    digest,
};

pub const MAX_RELATIONS: usize = 32;
const MAX_DEPTH: usize = 8;

/// One relation that a query includes. The relations of a query are numbered from 1, each after its parent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Related {
    pub link: Link,
    /// The rows that may be related. Its window applies to the rows of each parent.
    pub shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub name: String,
    /// The name of the related rows' shape, for clients.
    pub shape: String,
    /// The number of the parent's relation, or 0 for the query's own rows.
    pub parent: usize,
    /// The names of a parent's column and of the related row's column that must equal it.
    pub on: Vec<(String, String)>,
    /// Whether a parent has at most one such row.
    pub is_one: bool,
}

#[derive(Debug)]
pub struct RelationPlan {
    pub link: Link,
    /// The columns of a parent's row that name a group of the plan's one access path.
    pub parent_key: KeySpec,
    pub plan: Arc<Plan>,
    /// The subqueries whose one access path is the primary key that they select. They are asked about one value at a
    /// time, so `issue_id IN (SELECT id FROM issues …)` reads one issue and not all that the user sees.
    pub looked_up: Vec<SelectId>,
    /// The subqueries that have the value of every row that has a parent. They and those inside them have no access paths.
    pub implied: Vec<SelectId>,
}

impl RelationPlan {
    pub(crate) fn is_same_as(&self, other: &RelationPlan) -> bool {
        let RelationPlan { link, parent_key, plan, looked_up, implied } = self;
        (link, parent_key, looked_up, implied)
            == (&other.link, &other.parent_key, &other.looked_up, &other.implied)
            && plan.is_same_as(&other.plan)
    }

    /// A function from the constants of the relation's shape to its own. The new access paths get their keys from rows, so
    /// they name a list that is empty, and a limit stays last. The constants of the implied subqueries are emptied, so that
    /// users who differ only in those can share their related rows.
    fn used(&self) -> impl Fn(&Params) -> Params + use<> {
        let implied = Vec::from_iter(self.implied.iter().map(|id| self.plan.selects[*id].constants.clone()));
        let limits = usize::from(self.plan.window.is_some());
        move |params| {
            let copy = |(number, keys): (usize, &[Key])| {
                if implied.iter().any(|it| it.contains(&number)) { Vec::new() } else { keys.to_vec() }
            };
            let mut lists = Vec::from_iter(params.all().iter().map(|keys| &**keys).enumerate().map(copy));
            lists.insert(lists.len() - limits, Vec::new());
            Params::new(lists)
        }
    }

    /// The index of each access path of its selects, with the columns of those rows on which it depends, ascending.
    pub fn used_slots(&self) -> impl Iterator<Item = (SelectId, &Index, Vec<Slot>)> {
        self.plan.selects.iter().enumerate().flat_map(move |(id, select)| {
            select.paths.iter().map(move |path| {
                let keys = path.index.by.0.iter().chain(&select.output.0).map(|(slot, _)| slot);
                let sent = self.plan.columns.iter().filter(|_| id == Plan::OUTER);
                let used = BTreeSet::from_iter(keys.chain(sent).chain(&select.reads).copied());
                (id, &path.index, used.into_iter().collect())
            })
        })
    }

    /// No row is looked up by a subquery's values, so only the access paths need any.
    pub(crate) fn arrangements(&self) -> impl Iterator<Item = Arrangement> {
        self.plan.selects.iter().flat_map(|select| {
            select.paths.iter().map(|path| Arrangement { table: select.table, by: path.index.by.clone() })
        })
    }
}

impl Plan {
    /// The plan of a relation's rows. Relation 0 is the query's own.
    pub fn of_relation(&self, number: usize) -> &Plan {
        number.checked_sub(1).map_or(self, |index| &self.relations[index].plan)
    }

    /// This plan, and then that of each of its relations.
    pub fn with_relations(&self) -> impl Iterator<Item = &Plan> {
        (0..=self.relations.len()).map(|number| self.of_relation(number))
    }

    /// The first sync of a plan with relations has rows of several tables, so each is wrapped with its relation's number.
    pub fn wrap_row(relation: usize, row: &Row) -> Row {
        Row::new([Some(&[relation as u8][..]), Some(row.encoded())])
    }

    /// The inverse of [`Plan::wrap_row`].
    pub fn unwrap_row(wrapped: &Row) -> (usize, Row) {
        let (Some(&[relation]), Some(row)) = (wrapped.cell(0), wrapped.cell(1)) else {
            panic!("the row is not from the first sync of a plan with relations")
        };
        (relation.into(), Row::from_encoded(row.to_vec().into()))
    }
}

/// A place in the first sync of a plan with relations.
#[derive(Clone, Copy, Default)]
pub struct RowsPassed {
    /// So many of the query's own rows have been sent, with all that is related to them.
    pub own: usize,
    /// And then so many more, of any relation.
    pub further: usize,
}

impl RowsPassed {
    pub fn cursor(self, position: Position) -> Cursor {
        let group = Group { arrangement: ArrangementId(self.own as u64), key: Key::default() };
        Cursor { position, group, primary_key: Key::from_encoded(&(self.further as u32).to_be_bytes()) }
    }

    /// The cursor that follows every group is after every row.
    pub fn of(Cursor { group, primary_key, .. }: &Cursor) -> RowsPassed {
        let further = primary_key.encoded().try_into().map_or(0, u32::from_be_bytes) as usize;
        RowsPassed { own: group.arrangement.0.try_into().unwrap_or(usize::MAX), further }
    }
}

fn invalid(link: &Link, message: impl std::fmt::Display) -> QueryError {
    QueryError::about("include")(format!("{}: {message}", link.name))
}

pub(crate) fn parse(relations: &[Related]) -> Result<Vec<(Link, Query)>, QueryError> {
    let mut depths = vec![0];
    let parse = |Related { link, shape }: &Related| {
        let parent = depths.get(link.parent).filter(|_| !link.on.is_empty() && shape.relations.is_empty());
        let depth = 1 + parent.ok_or_else(|| invalid(link, "it is not linked to an earlier relation"))?;
        if depth > MAX_DEPTH || depths.len() > MAX_RELATIONS {
            let most = format!("a query can include {MAX_RELATIONS} relations, nested {MAX_DEPTH} deep");
            return Err(invalid(link, format!("{most}: use a second query for the rest")));
        }
        depths.push(depth);
        Ok((link.clone(), Query::parse(shape).map_err(|error| invalid(link, error))?))
    };
    relations.iter().map(parse).collect()
}

/// Adds the relations to the plan and the constants of the query's own rows.
pub(crate) fn plan(
    (mut outer, own_params): (Plan, Params),
    relations: &[(Link, Query)],
    catalog: &Catalog,
    collations: &Collations,
    recorder: &Rc<Recorder>,
) -> Result<(Plan, Params), QueryError> {
    let mut constants = vec![own_params];
    for (link, query) in relations {
        let (mut plan, params) =
            query.plan_own_rows(catalog, collations, recorder).map_err(|error| invalid(link, error))?;
        let [parent_key, by] =
            bind(link, outer.of_relation(link.parent), &plan).map_err(|error| invalid(link, error))?;
        if link.is_one && plan.limit(&params) != Some(1) && !is_unique(&plan.table, &by) {
            let advice = "add a unique index, give it an `order_by`, or take out `one = true`";
            let (rows, table) = (QueryError::SEVERAL_ROWS, &plan.table.name);
            return Err(invalid(link, format!("{rows} of {table} may match: {advice}")));
        }
        let no_keys = Keys::Constant(params.all().len() - usize::from(plan.window.is_some()));
        let (parent, own) = (link.parent, constants.len());
        constants.push(params);
        let are_equal = |ours, theirs| {
            recorder.decide_by_params(&constants, move |all| all[parent].list(ours) == all[own].list(theirs))
        };
        let sides = Sides { parent: outer.of_relation(parent), related: &plan, are_equal: &are_equal };
        let subqueries = 1..plan.selects.len();
        let implied =
            Vec::from_iter(subqueries.clone().filter(|id| is_implied(*id, sides, [&parent_key, &by])));
        for id in subqueries.clone() {
            let parent = plan.selects[id].term.as_ref().expect("a subquery has a term").parent;
            if implied.contains(&id) || plan.selects[parent].paths.is_empty() {
                plan.selects[id].paths.clear();
            }
        }
        let looked_up = Vec::from_iter(subqueries.filter(|it| is_looked_up(&plan, *it, &outer)));
        for &id in &looked_up {
            let Select { output, reads, .. } = plan.selects[id].clone();
            keep_rows(&mut plan, id, (output, no_keys), reads);
        }
        let own = &mut plan.selects[Plan::OUTER];
        let mut kept = [&plan.columns[..], &own.reads].concat();
        kept.sort_unstable();
        kept.dedup();
        own.output = KeySpec(plan.table.primary_key.iter().map(|slot| (*slot, KeyForm::Verbatim)).collect());
        own.outlined.clear();
        own.routes.clear();
        keep_rows(&mut plan, Plan::OUTER, (by, no_keys), kept);

        let paths = Vec::from_iter(plan.selects.iter().flat_map(|it| &it.paths).map(|path| &path.index));
        let keys = (&parent_key, paths[0]);
        outer.digest = digest(&(outer.digest, plan.digest, link, keys, &paths, &looked_up, &implied));
        outer.unlabelled_digest = digest(&(outer.unlabelled_digest, plan.unlabelled_digest, keys, &paths));
        outer.version = digest(&(outer.version, plan.version, keys));
        if had_wrong_rows(&plan) {
            outer.version = digest(&outer.version);
        }
        outer.format = digest(&(outer.format, plan.format));
        outer.since = outer.since.max(plan.since);
        outer.uses_collation_report |= plan.uses_collation_report;
        outer.relations.push(RelationPlan {
            link: link.clone(),
            parent_key,
            plan: plan.into(),
            looked_up,
            implied,
        });
    }
    for (number, relation) in (1..).zip(&outer.relations) {
        recorder.replace_params(&mut constants, number, relation.used());
    }
    Ok((outer, constants.remove(0).with_relations(constants)))
}

/// Whether earlier builds could give the relation wrong rows, because equal primary keys can have different texts. A new
/// version makes their clients refetch.
fn had_wrong_rows(plan: &Plan) -> bool {
    let mut key = plan.table.primary_key.iter().filter_map(|slot| plan.table.column(*slot));
    let mut subqueries = plan.selects.iter().zip(&plan.tables).skip(1);
    plan.window.is_some() && key.any(|it| Ty::of(&it.ty).key_form() != Some(KeyForm::Verbatim))
        || subqueries.any(|(select, table)| !select.output.0.iter().all(|part| has_own_form(table, part)))
}

/// The key columns of the parent and of the related rows.
fn bind(link: &Link, parent: &Plan, related: &Plan) -> Result<[KeySpec; 2], String> {
    let mut parts = Vec::new();
    for (ours, theirs) in &link.on {
        let (ours, theirs) = (returned(parent, ours)?, returned(related, theirs)?);
        let form = common_form(ours, theirs).ok_or_else(|| {
            format!(
                "\"{}\" ({}) and \"{}\" ({}) cannot be linked, since equal values may be printed differently: \
                link integers, uuids, or texts with a deterministic collation",
                ours.name, ours.ty.name, theirs.name, theirs.ty.name
            )
        })?;
        parts.push(((theirs.slot, form.clone()), (ours.slot, form)));
    }
    parts.sort();
    if parts.windows(2).any(|pair| pair[0].0.0 == pair[1].0.0) {
        return Err("`on` names one of the related row's columns twice".into());
    }
    let (theirs, ours) = parts.into_iter().unzip();
    Ok([KeySpec(ours), KeySpec(theirs)])
}

/// A client nests rows by these columns. A relation through a hidden one would also reveal its values.
fn returned<'p>(plan: &'p Plan, name: &str) -> Result<&'p Column, String> {
    let column = plan.table.column_named(name).filter(|column| plan.columns.contains(&column.slot));
    column.ok_or_else(|| {
        format!(
            "the shape of {} returns no column \"{name}\": correct `on`, or add it to `columns`",
            plan.table.name
        )
    })
}

/// The form of both columns' keys, if two values are equal exactly when their texts are.
fn common_form(a: &Column, b: &Column) -> Option<KeyForm> {
    let types = [a, b].map(|column| Ty::of(&column.ty));
    let are_alike = match &types {
        [Ty::Int2 | Ty::Int4 | Ty::Int8, Ty::Int2 | Ty::Int4 | Ty::Int8] => true,
        [Ty::Text | Ty::Varchar, Ty::Text | Ty::Varchar] => true,
        [Ty::Numeric, Ty::Numeric] | [Ty::Char, Ty::Char] => {
            a.ty.modifier >= 0 && a.ty.modifier == b.ty.modifier
        }
        [ours, theirs] => ours == theirs && ours.key_form() == Some(KeyForm::Verbatim),
    };
    types[0].key_form().filter(|_| are_alike && a.collation.deterministic && b.collation.deterministic)
}

fn is_unique(table: &Table, by: &KeySpec) -> bool {
    let is_linked = |slot: &Slot| by.0.iter().any(|(own, _)| own == slot);
    [&table.primary_key].into_iter().chain(table.unique_keys()).any(|slots| slots.iter().all(is_linked))
}

/// A subquery that the outer query has too keeps its access paths, since their views are in memory already.
fn is_looked_up(plan: &Plan, id: SelectId, outer: &Plan) -> bool {
    let Select { output, term: Some(term), needs_two_rows: false, paths, .. } = &plan.selects[id] else {
        return false;
    };
    let is_shared = |path: &AccessPath| {
        outer.selects[1..].iter().flat_map(|select| &select.paths).any(|other| other.view == path.view)
    };
    let lists_keys = || plan.selects[term.parent].paths.iter().any(|path| path.keys == Keys::Values(id));
    let table = &plan.tables[id];
    matches!(&output.0[..], [part @ (slot, _)] if table.primary_key == [*slot] && has_own_form(table, part))
        && !paths.is_empty()
        && term.ignores_nulls()
        && !(plan.charge == Charge::Nothing && paths.iter().all(is_shared))
        && (term.parent == Plan::OUTER || !lists_keys() || is_looked_up(plan, term.parent, outer))
}

/// Gives a select one access path, whose views keep these columns of each row.
fn keep_rows(plan: &mut Plan, id: SelectId, (by, keys): (KeySpec, Keys), kept: Vec<Slot>) {
    let (select, table) = (&mut plan.selects[id], &plan.tables[id]);
    let used = kept.iter().chain(&table.primary_key).filter_map(|slot| table.column(*slot));
    let versions = Vec::from_iter(used.map(|it| (it.slot, it.schema_version, Ty::of(&it.ty))));
    let source = (table.id, table.schema_version, versions);
    let view = digest(&("rows", source, &by, &select.output, &select.fixed, &kept, &select.outlined));
    select.paths = vec![AccessPath { index: Index::new(table.id, by), keys, only: None, view }];
    (select.keyed, select.unproved, select.reads_when_reached) = (false, None, kept);
}
