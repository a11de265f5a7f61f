//! What a node needs of a plan to send its rows, if another node evaluates it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::{Arrangement, ColumnId, DecodeError, Order, Position, Slot, Table, format};

use crate::dependencies::Dependencies;
use crate::{Aggregate, Charge, Digest, Link, Plan, RelationPlan, ReplicaMode};

/// The fields are those of [`Plan`].
#[derive(Serialize, Deserialize)]
struct PlanOutline {
    digests: [Digest; 4],
    since: Position,
    tables: Vec<Arc<Table>>,
    columns: Vec<Slot>,
    window: Option<Order>,
    aggregate: Option<Box<Aggregate>>,
    replica: ReplicaMode,
    charge: Charge,
    #[serde(default)]
    is_timed_by_client: bool,
    uses_collation_report: bool,
    read_columns: Vec<ColumnId>,
    arrangements: Vec<Arrangement>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    relations: Vec<(Link, PlanOutline)>,
}

impl Plan {
    pub fn outline(&self) -> Vec<u8> {
        format::encode(&self.to_outline())
    }

    fn to_outline(&self) -> PlanOutline {
        PlanOutline {
            digests: [self.digest, self.unlabelled_digest, self.version, self.format],
            since: self.since,
            tables: self.tables.clone(),
            columns: self.columns.clone(),
            window: self.window.clone(),
            aggregate: self.aggregate.clone(),
            replica: self.replica,
            charge: self.charge,
            is_timed_by_client: self.is_timed_by_client,
            uses_collation_report: self.uses_collation_report,
            read_columns: self.dependencies.read_columns().collect(),
            arrangements: self.arrangements(),
            relations: self.relations.iter().map(|it| (it.link.clone(), it.plan.to_outline())).collect(),
        }
    }

    /// A plan that has no selects, and so cannot be run, and the [arrangements](Plan::arrangements) that those read. Of
    /// what depends on a catalog it can tell only its [revisions](Plan::revisions).
    pub fn from_outline(encoded: &[u8]) -> Result<(Plan, Vec<Arrangement>), DecodeError> {
        Ok(Plan::of_outline(format::decode(encoded)?))
    }

    fn of_outline(outline: PlanOutline) -> (Plan, Vec<Arrangement>) {
        let relation = |(link, outline)| {
            let (parent_key, looked_up, implied) = Default::default();
            RelationPlan { link, parent_key, plan: Plan::of_outline(outline).0.into(), looked_up, implied }
        };
        let PlanOutline { since, tables, columns, window, replica, charge, uses_collation_report, .. } =
            outline;
        let [digest, unlabelled_digest, version, format] = outline.digests;
        let mut dependencies = Dependencies::new(&tables);
        outline
            .read_columns
            .into_iter()
            .for_each(|(table, slot)| _ = dependencies.on(table).read.insert(slot));
        let plan = Plan {
            memo: Default::default(),
            digest,
            unlabelled_digest,
            version,
            format,
            since,
            table: tables[0].clone(),
            columns,
            window,
            aggregate: outline.aggregate,
            replica,
            charge,
            is_timed_by_client: outline.is_timed_by_client,
            found_by: None,
            had_wrong_rows: false,
            selects: Vec::new(),
            relations: outline.relations.into_iter().map(relation).collect(),
            tables,
            uses_collation_report,
            dependencies,
        };
        (plan, outline.arrangements)
    }
}
