//! `sharedview why`: has Postgres test each condition of a shape on one row.

use anyhow::{Result, ensure};
use sv_model::{Table, one_line};
use sv_postgres::Describer;
use sv_query::{EvalError, Window, junction};

use super::arguments::WhyArguments;
use super::schema::Schema;
use super::sql::{self, Item, bare, is_select, print, quoted};

const SHOWN_VALUES: usize = 8;
const IS_IN: &str = "The row is in the shape.";
const IS_NOT_IN: &str = "The row is not in the shape.";

/// A condition's value, which may be NULL.
type Truth = Result<Option<bool>, EvalError>;

#[tokio::main(flavor = "current_thread")]
pub async fn why(WhyArguments { row, query }: &WhyArguments) -> Result<()> {
    let (shape, source) = (query.shape()?, query.source.config()?);
    ensure!(
        shape.relations.is_empty(),
        "for a related row, give its own shape as --shape, and its link as --where"
    );
    let (plan, _) = Schema::open(&source, query.text_order.policy()).await?.plan(&shape).await?;
    let (table, row) = (&*plan.table, print(&sql::parse(row)?));
    let mut inquiry =
        Inquiry { database: Describer::read_only(&source).await?, table, row: &row, lines: Vec::new() };
    let found: u64 = inquiry.ask("count(*)").await?;
    ensure!(found == 1, "--row must find one row of {}, and finds {found}", table.name);

    let mut truths = Vec::new();
    for filter in sql::filters(&shape)? {
        truths.push(inquiry.explain(&filter, 1).await?);
    }
    let verdict = match (junction(truths.into_iter(), false), &shape.window) {
        (Ok(Some(true)), None) => IS_IN.into(),
        (Ok(Some(true)), Some(window)) => match inquiry.is_within(window, &sql::condition(&shape)?).await {
            Ok(is_in) => if is_in { IS_IN } else { IS_NOT_IN }.into(),
            Err(error) => {
                format!("The row passes the filter, but Postgres cannot find its place in the order: {error}")
            }
        },
        (Ok(_), _) => IS_NOT_IN.into(),
        (Err(_), _) => "A condition fails on the row.".into(),
    };
    println!("{}", one_line(&verdict));
    inquiry.lines.iter().for_each(|line| println!("{}", one_line(line)));
    Ok(())
}

struct Inquiry<'a> {
    database: Describer,
    table: &'a Table,
    row: &'a str,
    lines: Vec<String>,
}

impl Inquiry<'_> {
    async fn ask<T: serde::de::DeserializeOwned>(&mut self, value: &str) -> Result<T> {
        let sql = format!("SELECT to_json({value}) FROM {} WHERE {}", self.table.name, self.row);
        Ok(self.database.json(&sql, &[]).await?)
    }

    async fn is_within(&mut self, window: &Window, condition: &str) -> Result<bool> {
        let (table, row) = (self.table, self.row);
        let key = table.primary_key.iter().filter_map(|slot| table.column(*slot));
        let order = key.fold(print(&sql::parse_for_postgres(&window.order_by)?), |order, it| {
            format!("{order}, {}", quoted(&it.name))
        });
        let places = format!(
            "SELECT {row}, row_number() OVER (ORDER BY {order}) FROM {} WHERE {condition}",
            table.name
        );
        let place: u64 =
            self.ask(&format!("(SELECT place FROM ({places}) it(is_it, place) WHERE is_it)")).await?;
        let is_in = place <= window.limit.get().into();
        self.lines.push(format!(
            "  {is_in:<5}  it is number {place} in the order, and the limit is {}",
            window.limit
        ));
        Ok(is_in)
    }

    /// Postgres tests only the single conditions, since one can fail there although another guards it.
    async fn explain(&mut self, condition: &[Item], depth: usize) -> Result<Truth> {
        let (condition, indent, at) = (bare(condition), "  ".repeat(depth), self.lines.len());
        let (any, all) = (split(condition, "or"), split(condition, "and"));
        let (truth, heading) = match condition {
            _ if any.len() > 1 => {
                (junction(self.explain_each(&any, depth).await?.into_iter(), true), "any of".into())
            }
            _ if all.len() > 1 => {
                (junction(self.explain_each(&all, depth).await?.into_iter(), false), "all of".into())
            }
            [not, negated @ Item::Parentheses(inner)] if not.is("not") && !is_select(inner) => {
                let truth = Box::pin(self.explain(std::slice::from_ref(negated), depth + 1)).await?;
                (truth.map(|it| it.map(|it| !it)), "not".into())
            }
            _ => {
                self.show_operands(condition, &indent).await?;
                let truth = self.ask(&format!("({})::bool", print(condition))).await;
                self.lines.extend(truth.as_ref().err().map(|error| format!("{indent}         {error}")));
                (truth.map_err(|_| EvalError("Postgres fails on it")), print(condition))
            }
        };
        let verdict =
            truth.as_ref().map_or("error".into(), |it| it.map_or("NULL".into(), |it| it.to_string()));
        self.lines.insert(at, format!("{indent}{verdict:5}  {heading}"));
        Ok(truth)
    }

    async fn explain_each(&mut self, parts: &[&[Item]], depth: usize) -> Result<Vec<Truth>> {
        let mut truths = Vec::new();
        for part in parts {
            truths.push(Box::pin(self.explain(part, depth + 1)).await?);
        }
        Ok(truths)
    }

    async fn show_operands(&mut self, condition: &[Item], indent: &str) -> Result<()> {
        let (mut names, mut subqueries) = (Vec::new(), Vec::new());
        operands(condition, &mut names, &mut subqueries);
        for column in self.table.columns.iter().filter(|it| names.contains(&&*it.name)) {
            let value: String =
                self.ask(&format!("left(quote_nullable({}), 100)", quoted(&column.name))).await?;
            self.lines.push(format!("{indent}         {} is {value}", column.name));
        }
        for subquery in subqueries {
            let values = format!(
                "ARRAY(SELECT DISTINCT (it.*)::text FROM ({}) it ORDER BY 1 LIMIT {SHOWN_VALUES} + 1)",
                print(subquery)
            );
            let Ok(mut values) = self.ask::<Vec<String>>(&values).await else { continue };
            values.iter_mut().skip(SHOWN_VALUES).for_each(|more| *more = "…".into());
            let values = if values.is_empty() { "no rows".into() } else { values.join(" ") };
            self.lines.push(format!("{indent}         the subquery gives {values}"));
        }
        Ok(())
    }
}

/// Splits a condition at each `AND` or `OR` that is not part of a `BETWEEN`, a `CASE` or an array.
fn split<'a>(condition: &'a [Item], junction: &str) -> Vec<&'a [Item]> {
    let (mut depth, mut open_ranges) = (0, 0);
    let is_junction = |item: &Item| {
        depth += i32::from(item.is_any("case [")) - i32::from(item.is_any("end ]"));
        let ends_range = item.is("and") && open_ranges > 0;
        open_ranges += i32::from(item.is("between")) - i32::from(ends_range);
        item.is(junction) && depth == 0 && !ends_range
    };
    condition.split(is_junction).collect()
}

fn operands<'a>(items: &'a [Item], names: &mut Vec<&'a str>, subqueries: &mut Vec<&'a [Item]>) {
    for item in items {
        match item {
            Item::Parentheses(inner) if is_select(inner) => subqueries.push(inner),
            Item::Parentheses(inner) => operands(inner, names, subqueries),
            Item::Token(..) => names.extend(item.name()),
        }
    }
}
