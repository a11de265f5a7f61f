//! Estimates from a query's text how much memory its constants will take, so that a user can be charged before it is planned.
//! It also weighs a plan.

use std::collections::BTreeMap;

use crate::planner::MAX_PARAMS_BYTES;
use crate::recipe::expr_bytes;
use crate::{Params, Plan, Select, Shape};

/// What a query takes however short it is.
const QUERY_BYTES: usize = 1024;
/// What an item of a list takes besides its text, as a constant and as a key.
const ITEM_BYTES: usize = 48;
/// An access path by a range, or by several columns, has keys that the text does not show.
const UNSEEN_BYTES: usize = 8 << 10;

/// What a user is charged for each shape that a subquery names. Each choice of its columns has views of its own.
const JOINED_BYTES: usize = 128 << 10;

/// What each select of a plan takes besides its filter, for its paths and what it has noted of the catalog.
const SELECT_BYTES: usize = 2 << 10;

pub const OUTGROWN: &str =
    "the filter's constants come to far more than its text: pass a list as an array, as in id = ANY($1)";

/// A parameter counts each time that it is used.
fn of_filter(filter: Option<&str>, params: &BTreeMap<u32, String>) -> usize {
    let of_text = |text: &str| text.len() + ITEM_BYTES * text.bytes().filter(|byte| *byte == b',').count();
    let sizes = BTreeMap::from_iter(params.iter().map(|(number, value)| (*number, of_text(value))));
    let filter = filter.unwrap_or_default();
    let numbers = filter
        .split('$')
        .skip(1)
        .filter_map(|it| it.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok());
    of_text(filter) + numbers.filter_map(|number| sizes.get(&number)).sum::<usize>()
}

impl Plan {
    /// About how much memory it takes, apart from the tables that it shares with the catalog.
    pub fn bytes(&self) -> usize {
        let of_select = |it: &Select| {
            SELECT_BYTES
                + [&it.fixed, &it.varying].into_iter().chain(&it.unproved).map(expr_bytes).sum::<usize>()
        };
        let of_plan = |plan: &Plan| {
            let formulas = plan.aggregate.iter().flat_map(|it| {
                it.by.iter().chain(it.measures.iter().flat_map(|it| it.argument.iter().chain([&it.filter])))
            });
            size_of::<Plan>()
                + plan.selects.iter().map(of_select).sum::<usize>()
                + formulas.map(|it| expr_bytes(&it.expr) + it.list_bytes()).sum::<usize>()
        };
        self.with_relations().map(of_plan).sum()
    }
}

impl Shape {
    /// About how much of a serve node's memory the query takes, apart from rows.
    pub fn footprint(&self) -> usize {
        Params::COPIES * self.constant_bytes()
            + self.relations.iter().map(|it| it.shape.footprint()).sum::<usize>()
            + self.joined().count() * JOINED_BYTES
    }

    /// A client's filter is refused if its constants come to more, as those of `string_to_array` can.
    pub(crate) fn max_constant_bytes(&self) -> Option<usize> {
        let has_clients_sql = self.narrowing.as_ref()?.filter.is_some() || self.grouping.is_some();
        has_clients_sql.then(|| 2 * self.constant_bytes() + UNSEEN_BYTES)
    }

    /// Whether planning accepts constants of this size.
    pub(crate) fn allows_constants(&self, bytes: usize) -> bool {
        bytes <= UNSEEN_BYTES
            || bytes <= self.max_constant_bytes().unwrap_or(usize::MAX).min(MAX_PARAMS_BYTES)
    }

    fn constant_bytes(&self) -> usize {
        let of_client = self.narrowing.as_ref().map_or(0, |it| of_filter(it.filter.as_deref(), &it.params));
        let of_aggregate = self.grouping.iter().flat_map(|it| [&it.group_by, &it.select]);
        QUERY_BYTES
            + of_filter(self.filter.as_deref(), &self.params)
            + of_client
            + self.joined().map(|(_, it)| it.shape.constant_bytes()).sum::<usize>()
            + of_aggregate.map(|sql| of_filter(sql.as_deref(), &BTreeMap::new())).sum::<usize>()
    }
}
