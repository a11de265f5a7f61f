use serde::{Deserialize, Serialize};

/// What a client subscribes to. Tables have plain lower-case names, and are in `public` unless they begin `app.`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Query {
    pub table: String,
    pub predicate: Option<String>,
    pub params: Vec<String>,
    pub columns: Option<Vec<String>>,
    pub full_replica: bool,
    /// A window's `order_by` and `limit`.
    pub window: Option<(String, u32)>,
    /// If the client asks for an aggregate of the rows, the column that it groups by and the one that it adds up.
    pub grouped: Option<(String, String)>,
    /// It is set if the client asks for these rows by narrowing a named shape.
    pub named: Option<Box<Named>>,
    /// It is set if the client gets these rows as one of the relations of another query.
    pub related: Option<Box<Related>>,
}

/// The client is sent the other query's rows and all its relations, and is judged by this relation's alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Related {
    pub to: Query,
    /// The value of the parameter `include`.
    pub include: String,
    /// The relation's number. The other query's own rows have 0.
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Named {
    pub name: String,
    pub token: String,
    /// The client's own filter. It is empty if there is none.
    pub predicate: String,
}

impl Query {
    pub fn all(table: &str) -> Self {
        Self { table: table.to_owned(), ..Self::default() }
    }

    pub fn new(table: &str, predicate: &str) -> Self {
        Self { predicate: Some(predicate.to_owned()), ..Self::all(table) }
    }

    pub fn param(mut self, value: impl ToString) -> Self {
        self.params.push(value.to_string());
        self
    }

    pub fn columns(self, columns: &[&str]) -> Self {
        Self { columns: Some(columns.iter().map(|&name| name.to_owned()).collect()), ..self }
    }

    /// Asks for the `count`, `sum` and `min` of a column of integers. The primary key must be `id`.
    pub fn grouped(self, by: &str, of: &str) -> Self {
        Self { grouped: Some((by.to_owned(), of.to_owned())), ..self.columns(&["id", by, of]) }
    }

    pub fn first(self, limit: u32, order_by: &str) -> Self {
        Self { window: Some((order_by.to_owned(), limit)), ..self }
    }

    /// Narrows a named shape, which for that token is this query.
    pub fn narrowed_as(self, named: Named) -> Self {
        let predicate = if named.predicate.is_empty() { "true".to_owned() } else { named.predicate.clone() };
        let own = Self::new(&self.table, &predicate);
        let predicate = Some(format!("({}) AND ({})", self.condition(), own.condition()));
        Self { predicate, params: Vec::new(), window: None, named: Some(Box::new(named)), ..self }
    }

    /// Asks for this query's rows through a relation that has just the same.
    pub fn related_as(self, related: Related) -> Self {
        Self { named: related.to.named.clone(), related: Some(Box::new(related)), ..self }
    }

    pub fn path(&self) -> String {
        self.named.as_ref().map_or("/v1/shape".into(), |it| format!("/v1/shapes/{}", it.name))
    }

    /// The query as parameters of its URL.
    pub fn url_parameters(&self) -> Vec<(String, String)> {
        if let Some(related) = &self.related {
            return [related.to.url_parameters(), vec![("include".into(), related.include.clone())]].concat();
        } else if let Some(named) = &self.named {
            let predicate = Some(named.predicate.clone()).filter(|it| !it.is_empty());
            let own = Self { predicate, columns: None, named: None, ..self.clone() };
            return own.url_parameters().into_iter().filter(|(name, _)| name != "table").collect();
        }
        let mut pairs = vec![("table".to_owned(), self.table.clone())];
        pairs.extend(self.predicate.clone().map(|predicate| ("where".to_owned(), predicate)));
        pairs.extend(
            (1..).zip(&self.params).map(|(number, value)| (format!("params[{number}]"), value.clone())),
        );
        if let Some(columns) = &self.columns {
            let quoted: Vec<_> = columns.iter().map(|name| format!("\"{name}\"")).collect();
            pairs.push(("columns".to_owned(), quoted.join(",")));
        }
        pairs.extend(self.full_replica.then(|| ("replica".to_owned(), "full".to_owned())));
        if let Some((by, of)) = &self.grouped {
            pairs.push(("group_by".to_owned(), by.clone()));
            pairs.push(("select".to_owned(), format!("count({of}), sum({of}), min({of})")));
        }
        if let Some((order_by, limit)) = &self.window {
            pairs
                .extend([("order_by".to_owned(), order_by.clone()), ("limit".to_owned(), limit.to_string())]);
        }
        pairs
    }

    /// The predicate with its parameters written in.
    pub fn condition(&self) -> String {
        let predicate = self.predicate.clone().unwrap_or_else(|| "true".to_owned());
        let highest_first = self.params.iter().enumerate().rev();
        highest_first
            .fold(predicate, |sql, (index, value)| sql.replace(&format!("${}", index + 1), &literal(value)))
    }

    /// A window's `ORDER BY` and `LIMIT`, in which the table's primary key breaks ties. It is empty for any other shape.
    pub fn window_clause(&self, primary_key: &[String]) -> String {
        let clause = |(order_by, limit): &(String, u32)| {
            format!("ORDER BY {order_by}, {} LIMIT {limit}", primary_key.join(", "))
        };
        self.window.as_ref().map(clause).unwrap_or_default()
    }

    /// Whether its answers are in the history's [`crate::Notes`].
    pub fn is_noted(&self) -> bool {
        self.table.starts_with("app.")
    }

    /// Stands in a named shape's predicate for the number of times that the shape has been changed.
    pub const REVISION: &str = "{revision}";

    pub(crate) fn is_revised(&self) -> bool {
        self.predicate.as_ref().is_some_and(|it| it.contains(Self::REVISION))
    }

    pub(crate) fn at_revision(&self, revision: usize) -> Self {
        let predicate = self.predicate.as_ref().map(|it| it.replace(Self::REVISION, &revision.to_string()));
        Self { predicate, ..self.clone() }
    }

    /// The tables of such a query may not be written just before a second ends. The engine's tick could overtake that commit.
    pub(crate) fn is_timed(&self) -> bool {
        self.predicate.as_ref().is_some_and(|it| it.contains("now()"))
    }

    pub(crate) fn reads(&self, table: &str) -> bool {
        self.table == table || self.mentions(table)
    }

    /// Whether it returns this column, or filters or orders by it. No two tables may have a column of one name.
    pub(crate) fn uses(&self, table: &str, column: &str) -> bool {
        (self.table == table && self.returns(column)) || self.mentions(column)
    }

    /// Whether the predicate or the order names this table or column.
    pub(crate) fn mentions(&self, name: &str) -> bool {
        let name = name.rsplit('.').next().unwrap_or(name);
        let clauses = self.predicate.iter().chain(self.window.iter().map(|(order_by, _)| order_by));
        let mut words = clauses.flat_map(|sql| sql.split(|c: char| !c.is_alphanumeric() && c != '_'));
        words.any(|word| word.eq_ignore_ascii_case(name))
    }

    pub(crate) fn returns(&self, column: &str) -> bool {
        self.columns.as_ref().is_none_or(|columns| columns.iter().any(|name| name == column))
    }
}

pub(crate) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
