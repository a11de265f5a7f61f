//! Each scenario adds rows to the report, and says whether the engine met its targets.

mod backfill;
mod catch_up;
mod churn;
mod filters;
mod first_sync;
mod resume;
mod schema;
mod sizes;
mod tenants;
mod wide;

use anyhow::Result;

use crate::options::{Options, Scenario};
use crate::report::Report;

pub async fn run(scenario: Scenario, options: &Options, report: &mut Report) -> Result<()> {
    match scenario {
        Scenario::Churn | Scenario::Trickle => churn::run(scenario, options, report).await,
        Scenario::Filters => filters::run(options, report).await,
        Scenario::Resume => resume::run(options, report).await,
        Scenario::Schema => schema::run(options, report).await,
        Scenario::Sizes => sizes::run(options, report).await,
        Scenario::Backfill => backfill::run(options, report).await,
        Scenario::Tenants => tenants::run(options, report).await,
        Scenario::Wide => wide::run(options, report).await,
        Scenario::FirstSync => first_sync::run(options, report).await,
        Scenario::Behind | Scenario::Recovery => catch_up::run(scenario, options, report).await,
    }
}
