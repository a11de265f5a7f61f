//! Binds an `ORDER BY`, and completes it with the primary key.

use sv_model::{Column, Order, SortColumn, SortType, planted};

use super::{Binder, Typed};
use crate::parse::{Checked, SortItem};
use crate::value::Ty;

impl<'a> Binder<'a> {
    pub fn order(&mut self, items: &'a [SortItem]) -> Checked<Order> {
        let mut columns = Vec::<SortColumn>::new();
        for SortItem { column, descending, nulls_first } in items {
            let typed = self.bind(column)?;
            let (_, slot) = typed.expr.columns()[0];
            let ty = self.sort_type(&typed)?;
            // A repeat breaks no tie, and would put another copy of the value in every sort key.
            if columns.iter().all(|other| other.slot != slot || other.ty != ty) {
                columns.push(SortColumn { slot, ty, descending: *descending, nulls_first: *nulls_first });
            }
        }
        let table = &self.tables[0];
        for column in table.primary_key.iter().filter_map(|slot| table.column(*slot)) {
            if columns.iter().all(|other| other.slot != column.slot) {
                let ty = self.tie_breaker(column);
                let descending = planted!("window-ties-reversed");
                columns.push(SortColumn { slot: column.slot, ty, descending, nulls_first: false });
            }
        }
        Ok(Order { columns })
    }

    pub fn sort_type(&self, typed: &Typed) -> Checked<SortType> {
        if typed.ty.is_text()
            && let order = self.text_order(&typed.collation)?
            && !order.is_bytewise()
        {
            return Ok(SortType::Collated { order, is_padded: typed.ty == Ty::Char });
        }
        SortType::of(&typed.ty).ok_or_else(|| format!("ordering by {} is not supported", typed.ty))
    }

    /// SQL leaves the order of ties open, so a primary key that we cannot order as Postgres does is no reason to
    /// refuse the query. Its text decides.
    fn tie_breaker(&self, column: &Column) -> SortType {
        self.collations.optionally(|| self.sort_type(&Typed::column(0, column)?)).unwrap_or(SortType::Bytes)
    }
}
