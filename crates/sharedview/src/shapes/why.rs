//! `sharedview why`: has Postgres test each condition of a shape on one row.

use anyhow::{Result, ensure};
use sv_model::{Table, one_line};
use sv_postgres::Describer;

use super::arguments::WhyArguments;
use super::schema::Schema;
use super::sql::{self, Item, bare, is_select, print, quoted};

const SHOWN_VALUES: usize = 8;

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

    for filter in sql::filters(&shape)? {
        inquiry.explain(&filter, 1).await?;
    }
    let condition = sql::condition(&shape)?;
    let mut is_in = inquiry.ask(&format!("({condition}) IS TRUE")).await?;
    if let Some(window) = shape.window.as_ref().filter(|_| is_in) {
        let key = table.primary_key.iter().filter_map(|slot| table.column(*slot));
        let order = key.fold(print(&sql::parse(&window.order_by)?), |order, it| {
            format!("{order}, {}", quoted(&it.name))
        });
        let places = format!(
            "SELECT {row}, row_number() OVER (ORDER BY {order}) FROM {} WHERE {condition}",
            table.name
        );
        let place: u64 =
            inquiry.ask(&format!("(SELECT place FROM ({places}) it(is_it, place) WHERE is_it)")).await?;
        is_in = place <= window.limit.get().into();
        inquiry.lines.push(format!(
            "  {is_in:<5}  it is number {place} in the order, and the limit is {}",
            window.limit
        ));
    }
    println!("The row is {}in the shape.", if is_in { "" } else { "not " });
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

    async fn explain(&mut self, condition: &[Item], depth: usize) -> Result<()> {
        let (condition, indent) = (bare(condition), "  ".repeat(depth));
        // A part can fail by itself where another guards it.
        let verdict = match self.ask::<Option<bool>>(&format!("({})::bool", print(condition))).await {
            Ok(value) => value.map_or("NULL".into(), |it| it.to_string()),
            Err(_) => "error".into(),
        };
        for (junction, heading) in [("or", "any of"), ("and", "all of")] {
            if let parts @ [_, _, ..] = &split(condition, junction)[..] {
                self.lines.push(format!("{indent}{verdict:5}  {heading}"));
                for part in parts {
                    Box::pin(self.explain(part, depth + 1)).await?;
                }
                return Ok(());
            }
        }
        self.lines.push(format!("{indent}{verdict:5}  {}", print(condition)));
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
