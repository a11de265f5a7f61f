//! Logs and metrics.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::{Context, Result};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use sv_model::one_line;
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::format::{FormatFields, debug_fn};
use tracing_subscriber::prelude::*;

use crate::arguments::LogFormat;

const SECONDS: [f64; 13] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 20.0];
/// How often queued histogram samples are folded into buckets. They would otherwise pile up when nobody
/// scrapes.
const UPKEEP: Duration = Duration::from_secs(2);

pub fn start_logs(filter: &str, format: LogFormat) -> Result<()> {
    // The storage library logs its routine work at `info`, which is too much by default.
    let filter =
        EnvFilter::try_new(format!("fjall=warn,lsm_tree=warn,{filter}")).context("cannot read --log")?;
    let logs = tracing_subscriber::fmt::layer().with_writer(stderr);
    let logs = match format {
        LogFormat::Text => logs.with_ansi(stderr().is_terminal()).fmt_fields(fields_on_one_line()).boxed(),
        LogFormat::Json => logs.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(filter).with(filter_fn(is_safe_to_log)).with(logs).init();
    Ok(())
}

/// Fields hold names and errors that a table's owner or a client chose, and those must not forge a line of the log.
fn fields_on_one_line() -> impl for<'writer> FormatFields<'writer> + Send + Sync {
    let fields = debug_fn(|writer, field, value| {
        let value = one_line(&format!("{value:?}"));
        if field.name() == "message" { write!(writer, "{value}") } else { write!(writer, "{field}={value}") }
    });
    fields.delimited(" ")
}

/// Below `info`, libraries log what passes through them: URLs, headers, credentials and rows.
fn is_safe_to_log(event: &Metadata<'_>) -> bool {
    *event.level() <= Level::INFO || ["sv_", "sharedview"].iter().any(|ours| event.target().starts_with(ours))
}

pub fn start_metrics() -> Result<PrometheusHandle> {
    let builder =
        PrometheusBuilder::new().set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS)?;
    let handle = builder.install_recorder()?;
    let kept = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP).await;
            kept.run_upkeep();
        }
    });
    metrics::gauge!("sharedview_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    Ok(handle)
}
