//! The flags of the commands that are about queries and named shapes.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::Value;
use sv_query::{Grouping, Shape, Window};

use crate::arguments::{SourceArguments, TableArguments, TextOrderArgument};

#[derive(Subcommand)]
pub enum ShapesCommand {
    /// Check a file of named shapes against the database, and say which of them scan a table.
    Check(CheckArguments),
    /// Print named shapes that give a role's users the rows that its row-level security policies do.
    ImportRls(ImportArguments),
}

#[derive(Args)]
pub struct RoleArguments {
    /// The database role to which the policies apply.
    #[arg(long, default_value = "authenticated")]
    pub role: String,
    /// A setting that the policies read, and the claim that has its value, as in app.user_id=sub.
    #[arg(long, value_name = "NAME=CLAIM", value_parser = assignment)]
    pub setting: Vec<(String, String)>,
}

#[derive(Args)]
pub struct ImportArguments {
    #[command(flatten)]
    pub policies: RoleArguments,
    /// The claim that must name that role.
    #[arg(long, value_name = "CLAIM", default_value = "role")]
    pub role_claim: String,
    /// Every token that the engine accepts is for that role, so require no such claim.
    #[arg(long, conflicts_with = "role_claim")]
    pub any_token: bool,
    #[command(flatten)]
    pub text_order: TextOrderArgument,
    #[command(flatten)]
    pub source: SourceArguments,
}

#[derive(Args)]
pub struct WhyArguments {
    /// A condition that finds the one row, such as 'id = 7'.
    #[arg(long, value_name = "SQL")]
    pub row: String,
    #[command(flatten)]
    pub query: ExplainArguments,
}

#[derive(Args)]
pub struct CheckArguments {
    /// The TOML file, in place of --shapes.
    #[arg(required_unless_present = "shapes")]
    pub file: Option<PathBuf>,
    /// The TOML file of named shapes.
    #[arg(long, env = "SHAREDVIEW_SHAPES", value_name = "FILE")]
    pub shapes: Option<PathBuf>,
    /// Also compare the shapes' rows with those that row-level security gives each user in --claims.
    #[arg(long, requires = "claims")]
    pub against_rls: bool,
    /// The claims of a sample user's token, such as '{"sub": "42"}'. Give it again for each other user.
    #[arg(long, value_name = "JSON", value_parser = claims, requires = "against_rls")]
    pub claims: Vec<Value>,
    /// A value for the `request` parameters of this name.
    #[arg(long, value_name = "NAME=VALUE", value_parser = assignment, requires = "against_rls")]
    pub request: Vec<(String, String)>,
    #[command(flatten)]
    pub policies: RoleArguments,
    /// The greatest `limit` that a window may have.
    #[arg(long, env = "SHAREDVIEW_MAX_WINDOW_ROWS", value_name = "COUNT", default_value_t = 1000)]
    pub max_window_rows: u32,
    #[command(flatten)]
    pub tables: TableArguments,
    #[command(flatten)]
    pub text_order: TextOrderArgument,
    #[command(flatten)]
    pub source: SourceArguments,
}

#[derive(Args)]
pub struct ExplainArguments {
    /// The shape's table.
    #[arg(long, required_unless_present = "shape", conflicts_with = "shape")]
    pub table: Option<String>,
    /// The shape's filter, or with --shape the client's.
    #[arg(long = "where", value_name = "SQL")]
    pub filter: Option<String>,
    /// The value of $1 in --where. Give it again for $2, and so on.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    pub param: Vec<String>,
    /// The shape's columns, separated by commas.
    #[arg(long, value_name = "NAMES", conflicts_with = "shape")]
    pub columns: Option<String>,
    /// The order of a window.
    #[arg(long, value_name = "SQL")]
    pub order_by: Option<String>,
    /// The limit of a window.
    #[arg(long, value_name = "ROWS")]
    pub limit: Option<String>,
    /// The columns by which an aggregate groups.
    #[arg(long, value_name = "SQL")]
    pub group_by: Option<String>,
    /// Its aggregates, such as 'count(*)'.
    #[arg(long, value_name = "SQL")]
    pub select: Option<String>,
    /// The relations of --shape that the query includes, such as '{"comments": {}}'.
    #[arg(long, value_name = "JSON", requires = "shape", conflicts_with = "shape_param")]
    pub include: Option<String>,
    /// A named shape, which is planned as it is for the holder of a token.
    #[arg(long, value_name = "NAME", requires = "shapes")]
    pub shape: Option<String>,
    /// The TOML file that has it.
    #[arg(long, env = "SHAREDVIEW_SHAPES", value_name = "FILE")]
    pub shapes: Option<PathBuf>,
    /// In place of --claims and --request, the value of the first of its `params`. Give it again for each of the others.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true, requires = "shape")]
    pub shape_param: Vec<String>,
    /// The claims of the user's token, such as '{"sub": "42"}'.
    #[arg(long, value_name = "JSON", value_parser = claims, requires = "shape", conflicts_with = "shape_param")]
    pub claims: Option<Value>,
    /// One of the shape's `request` parameters. Give it again for each of the others.
    #[arg(long, value_name = "NAME=VALUE", value_parser = assignment)]
    #[arg(requires = "shape", conflicts_with = "shape_param")]
    pub request: Vec<(String, String)>,
    #[command(flatten)]
    pub text_order: TextOrderArgument,
    #[command(flatten)]
    pub source: SourceArguments,
}

impl ExplainArguments {
    /// The query that a request with these values would get.
    pub fn shape(&self) -> Result<Shape> {
        let given = Shape {
            table: self.table.clone().unwrap_or_default(),
            filter: self.filter.clone(),
            params: (1..).zip(self.param.iter().cloned()).collect(),
            columns: self.columns.clone(),
            window: Window::new(self.order_by.clone(), self.limit.as_deref())?,
            grouping: Grouping::new(self.group_by.as_deref(), self.select.as_deref(), None)?,
            ..Shape::default()
        };
        let Some((name, path)) = self.shape.as_ref().zip(self.shapes.as_ref()) else { return Ok(given) };
        let file = super::read(path)?;
        let named = file.get(name)?;
        let include = self.include.iter().map(|json| ("include".into(), json.clone()));
        let request = Vec::from_iter(self.request.iter().cloned().chain(include));
        let shape = match (&self.claims, &request[..]) {
            (None, []) => named.with_values(&self.shape_param, given),
            (claims, request) => {
                file.for_user(named, claims.as_ref().unwrap_or(&Value::Null), request, given)
            }
        };
        shape.with_context(|| name.clone())
    }
}

fn claims(text: &str) -> Result<Value, &'static str> {
    serde_json::from_str(text)
        .ok()
        .filter(Value::is_object)
        .ok_or(r#"give a JSON object, such as '{"sub": "42"}'"#)
}

pub fn assignment(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("write it as NAME=VALUE")
}
