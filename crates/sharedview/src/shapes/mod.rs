//! The operator's tools for named shapes. None of the commands changes the database, or needs a running node.

pub mod arguments;
mod check;
pub mod instructions;
pub mod keeper;
pub mod record;
mod rls;
pub mod schema;
mod sql;
pub mod types;
mod typos;
pub mod why;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use sv_http::ShapesFile;
use sv_postgres::{Assumptions, ShapesReader};

use self::arguments::{CheckArguments, ExplainArguments, ShapesCommand};
use self::check::{Finding, Rules, Verdict};
use self::schema::Schema;

pub fn read(path: &Path) -> Result<ShapesFile> {
    let read = || anyhow::Ok(ShapesFile::parse(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot read the shapes in {}", path.display()))
}

/// Lets the leader watch what the files of shapes take for granted.
pub fn reader() -> ShapesReader {
    // No node of this build serves a file that it cannot read.
    let read = |text: &str| {
        ShapesFile::parse_accepted(text).map_or_else(
            |_| Assumptions::default(),
            |file| Assumptions {
                premises: file.premises().cloned().collect(),
                readers: file.readers().collect(),
            },
        )
    };
    ShapesReader { read, canonical: rls::canonical }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: &ShapesCommand) -> Result<()> {
    match command {
        ShapesCommand::Check(arguments) => print_check(arguments).await,
        ShapesCommand::ImportRls(arguments) => rls::import(arguments).await,
    }
}

async fn print_check(arguments: &CheckArguments) -> Result<()> {
    let CheckArguments { tables, text_order, source, max_window_rows, .. } = arguments;
    let path = arguments.file.as_ref().or(arguments.shapes.as_ref()).expect("clap requires one");
    let file = read(path)?;
    let rules = Rules {
        tables: tables.allowed_tables()?,
        scans: tables.scan_policy()?,
        max_window_rows: *max_window_rows,
    };
    let mut schema = Schema::open(&source.config()?, text_order.policy()).await?;
    let findings = check::check(&file, &rules, &mut schema).await?;
    for Finding { verdict, message, .. } in &findings {
        let severity = if *verdict == Verdict::Refused { "error" } else { "warning" };
        println!("{severity}: {}, {message}", path.display());
    }
    let (failed, all) =
        (findings.iter().filter(|it| it.verdict == Verdict::Refused).count(), file.shapes.len());
    ensure!(failed == 0, "{failed} of {all} shapes failed the check");
    rls::warning_of_missing_rights(&file).inspect(|it| println!("warning: {}, {it}", path.display()));
    let stale = rls::stale_shapes(&file, &mut schema.database).await?;
    if stale.is_empty() {
        println!("{all} of {all} shapes can be served.");
    } else {
        let names = Vec::from_iter(stale.keys().map(String::as_str)).join(", ");
        println!("error: {}, the shapes {names} would be refused, since {}", path.display(), rls::STALE);
        stale.iter().for_each(|(name, why)| println!("  {}", sv_model::one_line(&format!("{name}: {why}"))));
    }
    if arguments.against_rls {
        let differences = rls::compare::differences(&file, arguments, schema).await?;
        differences.iter().for_each(|it| println!("error: {}, {}", path.display(), sv_model::one_line(it)));
        ensure!(differences.is_empty(), "the shapes and the policies differ");
        println!("They give each of these users the rows that the policies do.");
    }
    ensure!(stale.is_empty(), "the policies have changed");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub async fn explain(arguments: &ExplainArguments) -> Result<()> {
    let shape = arguments.shape()?;
    let mut schema = Schema::open(&arguments.source.config()?, arguments.text_order.policy()).await?;
    let (plan, params) = schema.plan(&shape).await?;
    print!("{}", plan.explain(&params, &schema.partitions));
    if let Some(scope) = shape.scope() {
        print!("\n{}", sv_serve::explain_narrowing(&shape, (plan, params), schema.plan(&scope).await?.0));
    }
    Ok(())
}
