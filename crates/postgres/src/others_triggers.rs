//! Telling when one of the application's event triggers has made the engine's DDL fail. Such a trigger can raise any error,
//! which would otherwise be taken for news about the table.

use crate::client::Connection;
use crate::doctor::{Finding, Severity};
use crate::error::{Error, Result, code};
use crate::installation::SchemaState;

/// The classes of error that say nothing about the code that met them: a lack of resources, a cancellation or a shutdown.
const INTERRUPTIONS: [&str; 2] = ["53", "57"];
const FIX: &str = "have it let the engine's commands through, or give it a search_path if it names a table without its schema";

/// Says which function failed, if the call stack has one without arguments, as an event trigger's is, that is not ours.
fn problem(error: &Error, stack: &str) -> Option<String> {
    if error.is_contention() || INTERRUPTIONS.iter().any(|class| error.is(class)) {
        return None;
    }
    let functions = stack.split("PL/pgSQL function ").skip(1).filter_map(|frame| frame.split_once('('));
    let (function, _) =
        functions.filter(|(name, rest)| rest.starts_with(')') && !name.contains("sharedview")).last()?;
    Some(format!("the event trigger function {function}() fails the engine's commands: {error}"))
}

/// Makes a trigger's error, in DDL that one of our functions ran, into one that the operator must put right.
pub fn attribute(error: Error) -> Error {
    let Error::Server { context, .. } = &error else { return error };
    let inner = context.rsplit_once(".run_without_triggers(");
    match inner.and_then(|(stack, _)| problem(&error, stack)) {
        Some(problem) => Error::Server {
            code: code::RIGHT_REVOKED.into(),
            message: format!("{problem}. Fix: {FIX}"),
            context: context.clone(),
        },
        None => error,
    }
}

/// Tries a join's command on a temporary table, and rolls it back.
pub async fn examine(connection: &mut Connection, schema: SchemaState) -> Result<Option<Finding>> {
    let has_any =
        "SELECT to_json(EXISTS (SELECT FROM pg_event_trigger WHERE NOT starts_with(evtname, 'sharedview')))";
    if !connection.json::<bool>(has_any, &[]).await? {
        return Ok(None);
    }
    let tried = connection.script("BEGIN; CREATE TEMP TABLE sharedview_trial (); ALTER TABLE sharedview_trial REPLICA IDENTITY FULL").await;
    connection.script("ROLLBACK").await?;
    let problem = match &tried {
        // The real commands may run with the installer's rights.
        Err(error @ Error::Server { context, .. }) if !error.is(code::INSUFFICIENT_PRIVILEGE) => {
            problem(error, context)
        }
        _ => None,
    };
    Ok(problem.map(|problem| Finding {
        severity: if schema == SchemaState::Current { Severity::Warning } else { Severity::Error },
        problem: format!("the engine cannot install itself or begin to sync a table, since {problem}"),
        fix: format!("-- {FIX}"),
    }))
}
