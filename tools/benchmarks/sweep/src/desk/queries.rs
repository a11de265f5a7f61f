//! The desk's queries, each as a client asks for it and as Postgres answers it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::Result;
use kestrel::client::http::escape;
use serde_json::{Value, json};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{SHAPES, Tenant};

const BY_NAME: &str = "name COLLATE sharedview.unicode, id";

static SHAPE_FILE: LazyLock<toml::Table> = LazyLock::new(|| SHAPES.parse().expect("the shapes are TOML"));

pub type Row = BTreeMap<String, Option<String>>;
/// The rows of each table. A window's own rows are in its order, and all others are sorted.
pub type Answer = BTreeMap<String, Vec<Row>>;

#[derive(Clone, Default)]
pub struct Query {
    /// It is also the name of any relation to it.
    shape: &'static str,
    filter: &'static str,
    values: Vec<String>,
    pub window: Option<(&'static str, u32)>,
    /// The column by which rows are counted.
    count_by: Option<&'static str>,
    pub include: Vec<Query>,
}

fn query(shape: &'static str) -> Query {
    Query { shape, ..Query::default() }
}

/// What an agent opens on signing in. The first is the list of open conversations.
pub fn first_screen(agent: u32) -> Vec<Query> {
    let open = || query("conversations").filter("status = $1", ["open"]);
    vec![
        open().first(25, "updated_at DESC, id").with_details(),
        query("conversations")
            .filter("assignee_id = $1 AND status <> 'closed'", [agent])
            .first(30, "updated_at DESC, id"),
        Query { count_by: Some("priority"), ..open() },
        query("inboxes").first(20, BY_NAME),
        query("mentions").filter("NOT is_read", [0; 0]).first(10, "id DESC"),
        query("agents"),
    ]
}

/// What the agent may go on to open, each with the name of its kind.
pub fn further(tenant: &Tenant, agent: u32) -> Vec<(&'static str, Query)> {
    let (conversations, contacts) = (|| query("conversations"), || query("contacts"));
    let some = |count: u32| agent.wrapping_mul(2_654_435_761).rotate_left(13) % count;
    let (conversation, newest) = (tenant.base() + some(60), "updated_at DESC, id");
    vec![
        ("one row", conversations().filter("id = $1", [conversation]).with_details()),
        ("thread", query("messages").filter("conversation_id = $1", [conversation]).first(50, "id DESC")),
        ("one inbox", conversations().filter("inbox_id = $1", [tenant.base() + some(3)]).first(50, newest)),
        ("later page", conversations().filter("updated_at < $1", [999_999_950 - some(40)]).first(50, newest)),
        (
            "rare value",
            conversations()
                .filter("contact_id = $1", [tenant.base() + some(tenant.contacts())])
                .first(20, newest),
        ),
        (
            "rare rows",
            conversations().filter("assignee_id = $1 AND status = 'snoozed' AND priority = 3", [agent]),
        ),
        (
            "text order",
            conversations()
                .filter("priority >= $1", [some(3)])
                .first(50, "subject COLLATE sharedview.unicode, id"),
        ),
        (
            "search",
            conversations()
                .filter("subject ILIKE $1", [format!("%ORDER {} %", some(100_000))])
                .first(20, newest),
        ),
        ("names", contacts().first(50, BY_NAME)),
        (
            "name search",
            contacts()
                .filter("email ILIKE $1", [format!("%{}@%", some(tenant.contacts()))])
                .first(20, BY_NAME),
        ),
        (
            "ticket search",
            query("tickets").filter("subject LIKE $1", [format!("% {} %", some(100_000))]).first(20, newest),
        ),
        (
            "ticket counts",
            Query { count_by: Some("priority"), ..query("tickets").filter("status = $1", ["snoozed"]) },
        ),
        (
            "own counts",
            Query { count_by: Some("status"), ..conversations().filter("assignee_id = $1", [agent]) },
        ),
        ("all counts", Query { count_by: Some("status"), ..conversations() }),
    ]
}

impl Query {
    fn filter(self, filter: &'static str, values: impl IntoIterator<Item = impl ToString>) -> Query {
        Query { filter, values: values.into_iter().map(|it| it.to_string()).collect(), ..self }
    }

    fn first(self, limit: u32, order: &'static str) -> Query {
        Query { window: Some((order, limit)), ..self }
    }

    fn with_details(self) -> Query {
        let taggings = Query { include: vec![query("tags")], ..query("taggings") };
        Query {
            include: vec![
                query("contacts"),
                query("agents"),
                query("messages").first(1, "id DESC"),
                taggings,
            ],
            ..self
        }
    }

    pub fn table(&self) -> &'static str {
        SHAPE_FILE["shapes"][self.shape]["table"].as_str().expect("each shape has a table")
    }

    pub fn url(&self) -> String {
        let mut pairs =
            Vec::from_iter((1..).zip(&self.values).map(|(n, value)| (format!("params[{n}]"), value.clone())));
        let mut add =
            |name: &str, value: Option<String>| pairs.extend(value.map(|value| (name.to_owned(), value)));
        add("where", Some(self.filter.to_owned()).filter(|it| !it.is_empty()));
        add("order_by", self.window.map(|(order, _)| order.into()));
        add("limit", self.window.map(|(_, limit)| limit.to_string()));
        add("group_by", self.count_by.map(Into::into));
        add("select", self.count_by.map(|_| "count(*) AS n".into()));
        add("include", (!self.include.is_empty()).then(|| self.included().to_string()));
        let pairs =
            Vec::from_iter(pairs.iter().map(|(name, value)| format!("{}={}", escape(name), escape(value))));
        format!("/v1/shapes/{}?{}", self.shape, pairs.join("&"))
    }

    fn included(&self) -> Value {
        Value::from_iter(self.include.iter().map(|related| {
            let mut options = related
                .window
                .map_or(json!({}), |(order, limit)| json!({ "order_by": order, "limit": limit }));
            if !related.include.is_empty() {
                options["include"] = related.included();
            }
            (related.shape, options)
        }))
    }

    /// Postgres's answer for one agent.
    pub async fn answer(&self, postgres: &Client, tenant: &Tenant, agent: u32) -> Result<Answer> {
        let (mut answer, mut pending) = (Answer::new(), vec![(self, vec!["true".to_owned()])]);
        while let Some((query, parents)) = pending.pop() {
            let mut rows = Vec::new();
            for parent in parents {
                for message in postgres.simple_query(&query.sql(&parent, tenant, agent)).await? {
                    let SimpleQueryMessage::Row(row) = message else { continue };
                    let cells = row.columns().iter().enumerate();
                    rows.push(Row::from_iter(
                        cells.map(|(n, it)| (it.name().into(), row.get(n).map(Into::into))),
                    ));
                }
            }
            for related in &query.include {
                let on = SHAPE_FILE["shapes"][query.shape]["relations"][related.shape]["on"].as_table();
                let (own, theirs) = on
                    .and_then(|on| on.iter().find_map(|(own, theirs)| Some((own, theirs.as_str()?))))
                    .expect("the relation is declared");
                let keys = rows
                    .iter()
                    .filter_map(|row| row[own].as_ref())
                    .collect::<std::collections::BTreeSet<_>>();
                pending.push((related, keys.iter().map(|key| format!("{theirs} = {key}")).collect()));
            }
            if query.window.is_none() || query.shape != self.shape {
                rows.sort();
            }
            answer.extend((!rows.is_empty()).then(|| (query.table().to_owned(), rows)));
        }
        Ok(answer)
    }

    fn sql(&self, parent: &str, tenant: &Tenant, agent: u32) -> String {
        let (shape, table) = (&SHAPE_FILE["shapes"][self.shape], self.table());
        let claim = if shape["params"][0]["claim"].as_str() == Some("sub") { agent } else { tenant.id };
        let allowed =
            shape["where"].as_str().expect("each shape has a filter").replace("$1", &claim.to_string());
        let own = (1..).zip(&self.values).fold(self.filter.to_owned(), |sql, (n, value)| {
            sql.replace(&format!("${n}"), &format!("'{value}'"))
        });
        let rows = format!(
            "FROM {table} WHERE {parent} AND ({allowed}) AND ({})",
            if own.is_empty() { "true" } else { &own }
        );
        match (self.count_by, self.window) {
            (Some(column), _) => format!("SELECT {column}, count(*) AS n {rows} GROUP BY 1"),
            (_, Some((order, limit))) => {
                // The engine's own alphabetical order is Unicode's default.
                let order = order.replace("sharedview.unicode", r#""und-x-icu""#);
                format!("SELECT * {rows} ORDER BY {order} LIMIT {limit}")
            }
            _ => format!("SELECT * {rows}"),
        }
    }
}
