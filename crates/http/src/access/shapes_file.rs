//! Reads the TOML file of named shapes. Each mistake is reported with its line.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use sv_model::{Catalog, FileId, Meanings, Policies, Position, Premise, ShapesVersion, TableName};
use sv_query::Shape;
use toml::de::{DeTable, DeValue};

use super::error::AccessError;
use super::imported::{IMPORTED_MARK, Imported};
use super::named::{Definition, NamedShape};
use super::parameters::Parameters;
use super::quota::{Limits, parse_duration};
use super::relations;
use super::subqueries::{Subqueries, Subquery};
use super::used_names::UsedNames;
use crate::transport::problem::Problem;

/// A misspelt key is an error, since a `where` that was ignored would open the whole table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    revision: Option<u64>,
    pool: Option<String>,
    #[serde(default)]
    limits: Limits,
    #[serde(default)]
    subqueries: BTreeMap<String, Subquery>,
    shapes: BTreeMap<String, Definition>,
}

/// A file that has passed every check which needs no database.
pub struct ShapesFile {
    pub(crate) revision: Option<u64>,
    pub(crate) pool: Option<String>,
    pub(crate) limits: Limits,
    pub shapes: BTreeMap<String, Arc<NamedShape>>,
    /// The shapes that `import-rls` wrote.
    imported: BTreeMap<String, Imported>,
    /// The file as it was written, without its comments and layout.
    written: toml::Table,
    /// The line of each key, by its path.
    lines: BTreeMap<Vec<String>, usize>,
}

impl ShapesFile {
    /// Reads a file that the operator gives.
    pub fn parse(text: &str) -> Result<ShapesFile, AccessError> {
        let file = ShapesFile::parse_accepted(text)?;
        if let Some(age) = file.written.get("limits").and_then(|it| it.get("max_offset_age")?.as_str()) {
            parse_duration(age)
                .map_err(|error| AccessError(file.at(["limits", "max_offset_age", ""], &error)))?;
        }
        if let Some((name, key)) =
            file.imported.iter().find_map(|(name, it)| Some((name, it.stray_key.as_ref()?)))
        {
            let message =
                format!("`{key}` is inside `policies`, where it would be ignored: move it above them");
            return Err(AccessError(file.about(name, "policies", &message)));
        }
        Ok(file)
    }

    /// Reads a file that some build has put in force. It must keep its meaning, so a new refusal belongs in [`Self::parse`].
    pub fn parse_accepted(text: &str) -> Result<ShapesFile, AccessError> {
        let malformed = |error: toml::de::Error| AccessError(error.to_string());
        let Contents { revision, pool, limits, subqueries, shapes } =
            toml::from_str(text).map_err(malformed)?;
        let written = toml::from_str(text).map_err(malformed)?;
        let (imported, lines) = Default::default();
        let mut file =
            ShapesFile { revision, pool, limits, written, shapes: BTreeMap::new(), imported, lines };
        let line_ends = Vec::from_iter(text.match_indices('\n').map(|(at, _)| at));
        file.note_lines(&[], DeTable::parse(text).map_err(malformed)?.get_ref(), &line_ends);
        let subqueries = Subqueries(subqueries);
        for name in subqueries.0.keys() {
            subqueries
                .check(name)
                .map_err(|error| AccessError(file.at(["subqueries", name, "sql"], &error)))?;
        }
        let text_lines = Vec::from_iter(text.trim_start_matches('\u{feff}').lines());
        for (name, mut definition) in shapes {
            let line_before =
                file.lines.get(&vec!["shapes".into(), name.clone()]).and_then(|it| it.checked_sub(2));
            let is_marked = line_before.is_some_and(|it| text_lines[it].starts_with(IMPORTED_MARK));
            let recorded = definition.policies.take();
            let shape = NamedShape::new(definition, &subqueries)
                .map_err(|error| AccessError(file.about(&name, error.parameter, &error.message)))?;
            if is_marked || recorded.is_some() {
                file.imported.insert(name.clone(), Imported::new(&shape, recorded));
            }
            file.shapes.insert(name, Arc::new(shape));
        }
        for (name, shape) in &file.shapes {
            for (relation, it) in shape.relations() {
                let mistake = |message| file.about(name, "relations", &format!("{relation}: {message}"));
                it.check(shape, &file.shapes).map_err(|message| AccessError(mistake(message)))?;
            }
        }
        Ok(file)
    }

    pub fn get(&self, name: &str) -> Result<&NamedShape, AccessError> {
        Ok(self.shapes.get(name).ok_or_else(|| AccessError(format!("{name}: no shape has that name")))?)
    }

    /// The [example](NamedShape::example) of one of its shapes, and then the same with each of that shape's relations.
    pub fn examples(&self, name: &str) -> Vec<Shape> {
        let named = &self.shapes[name];
        let including = named.relations().iter().map(|(name, it)| it.example(name, named, &self.shapes));
        [named.example()].into_iter().chain(including).collect()
    }

    /// The query that a request for one of its shapes would get, from a token's claims and the parameters in the URL.
    /// `added` has the client's filter, window and aggregate.
    pub fn for_user(
        &self,
        named: &NamedShape,
        claims: &serde_json::Value,
        request: &[(String, String)],
        added: Shape,
    ) -> Result<Shape, AccessError> {
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(request).finish();
        let shape = Parameters::parse(&query).and_then(|parameters| {
            let shape = named.narrowed(self.requested(named, claims, &parameters)?, added)?;
            relations::with_joins(&self.shapes, (named, shape), (claims, &parameters))
        });
        shape.map_err(|problem| AccessError(format!("the request gets a {problem}")))
    }

    pub(crate) fn requested(
        &self,
        named: &NamedShape,
        claims: &serde_json::Value,
        parameters: &Parameters,
    ) -> Result<Shape, Problem> {
        let shape = named.shape(claims, parameters)?;
        let shape = relations::with_joins(&self.shapes, (named, shape), (claims, parameters))?;
        Ok(Shape { relations: relations::included(&self.shapes, named, (claims, parameters))?, ..shape })
    }

    pub fn max_offset_age(&self) -> Option<Duration> {
        self.limits.max_offset_age
    }

    /// Whether both files have the shape, and it means the same in them. So must every shape that its relations lead to.
    pub fn defines_alike(&self, name: &str, other: &ShapesFile) -> bool {
        self.shapes.contains_key(name)
            && self.reached_from(name).into_iter().all(|name| {
                self.written["shapes"].get(name) == other.written["shapes"].get(name)
                    && self.shapes[name].has_filter_of(&other.shapes[name])
            })
    }

    /// The premises of each imported shape.
    pub fn premises(&self) -> impl Iterator<Item = &Vec<Premise>> {
        self.imported.values().filter_map(|it| it.premises.as_ref())
    }

    /// The imported shapes whose premises no longer hold, and those whose relations lead to one, each with the reason.
    pub fn stale_shapes(&self, policies: &Policies) -> BTreeMap<String, String> {
        self.with_those_leading_to(
            self.imported
                .iter()
                .filter_map(|(name, it)| Some((name.clone(), it.staleness(policies)?)))
                .collect(),
        )
    }

    /// The shapes that an earlier release imported, with no record of their role's rights.
    pub fn shapes_without_rights(&self) -> Vec<&str> {
        self.imported.iter().filter(|(_, it)| it.lacks_rights()).map(|(name, _)| &**name).collect()
    }

    /// Each shape, with each table whose names it uses.
    pub fn readers(&self) -> impl Iterator<Item = (sv_model::Definition, TableName)> {
        self.shapes.keys().flat_map(|name| {
            let definition = self.definition(name);
            self.used_names(name).into_iter().map(move |(table, _)| (definition.clone(), table))
        })
    }

    /// The shapes that use a name which a migration has given to something else since they were written, and those whose
    /// relations lead to one, each with the reason.
    pub(crate) fn misnamed_shapes(&self, meanings: &Meanings) -> BTreeMap<String, String> {
        let mut found = BTreeMap::new();
        for (table, reuse) in
            meanings.tables.values().flat_map(|it| it.reuses.iter().map(|reuse| (&it.name, reuse)))
        {
            for reader @ (name, _) in reuse.readers.iter().filter(|(name, _)| self.shapes.contains_key(name))
            {
                if self.definition(name) == *reader
                    && self
                        .used_names(name)
                        .iter()
                        .any(|(own, used)| own == table && used.are_affected_by(reuse))
                {
                    let reason = match &reuse.column {
                        Some((column, former)) => {
                            format!("`{column}` of {table} is now the column that was `{former}`")
                        }
                        None => format!("{table} is now another table"),
                    };
                    found.insert(name.clone(), reason);
                }
            }
        }
        self.with_those_leading_to(found)
    }

    /// The catalog keeps these, so every build must give one definition the same hash.
    fn definition(&self, name: &str) -> sv_model::Definition {
        let mut written =
            serde_json::json!([self.written["shapes"][name], self.shapes[name].example().filter]);
        written.sort_all_objects();
        (name.into(), FileId::of(&written.to_string()))
    }

    /// See [`ShapesVersion::access`]. Every build must give one definition the same hash. A relation opens only what its own
    /// shape does.
    pub(crate) fn access(&self, name: &str) -> FileId {
        let (shape, mut written) = (&self.shapes[name], self.written["shapes"][name].clone());
        written
            .as_table_mut()
            .into_iter()
            .for_each(|it| it.retain(|key, _| !["max_requests", "relations"].contains(&key)));
        let mut all = serde_json::json!([written, shape.example().filter, Vec::from_iter(shape.claims())]);
        all.sort_all_objects();
        FileId::of(&all.to_string())
    }

    /// Since when each shape has given the access that it gives now. It leaves out those whose change the log has yet to take.
    pub(crate) fn starts(&self, version: &ShapesVersion, catalog: &Catalog) -> BTreeMap<String, Position> {
        let start = |name: &String| {
            let premises = self.imported.get(name).into_iter().flat_map(|it| it.premises.iter().flatten());
            let of_premises = premises.map(|it| catalog.access_starts.of_premise(it));
            let of_tables = catalog.access_starts.of_tables(self.shapes[name].unguarded_tables());
            Some((
                name.clone(),
                of_premises.fold(catalog.start_of_shape(version, name)?.max(of_tables), Position::max),
            ))
        };
        self.shapes.keys().filter_map(start).collect()
    }

    /// A shape, and every shape that its relations lead to.
    pub(crate) fn reached_from<'a>(&'a self, name: &'a str) -> BTreeSet<&'a str> {
        let (mut seen, mut left) = (BTreeSet::from([name]), vec![name]);
        while let Some(name) = left.pop() {
            let related = self.shapes[name].relations().values().map(|it| &*it.shape);
            left.extend(related.filter(|it| seen.insert(it)));
        }
        seen
    }

    fn used_names(&self, name: &str) -> Vec<(TableName, UsedNames)> {
        let mut all = self.shapes[name].used_names();
        for relation in self.shapes[name].relations().values() {
            let deciding = relation.on.values().flat_map(|it| UsedNames::spellings(it)).collect();
            all.push((
                self.shapes[&relation.shape].tables().remove(0),
                UsedNames { deciding, ..UsedNames::default() },
            ));
        }
        all
    }

    fn with_those_leading_to(&self, mut refused: BTreeMap<String, String>) -> BTreeMap<String, String> {
        while let Some((name, relation)) =
            self.shapes.iter().filter(|(name, _)| !refused.contains_key(*name)).find_map(|(name, shape)| {
                Some((name, shape.relations().values().find(|it| refused.contains_key(&it.shape))?))
            })
        {
            refused.insert(name.clone(), format!("it has a relation to {}", relation.shape));
        }
        refused
    }

    /// Puts the shape's name, and the line of one of its keys, before a message.
    pub fn about(&self, shape: &str, key: &str, message: &str) -> String {
        self.at(["shapes", shape, if key == "include" { "relations" } else { key }], message)
    }

    fn at(&self, path: [&str; 3], message: &str) -> String {
        let path = path.map(String::from);
        let line = self.lines.get(&path[..]).or(self.lines.get(&path[..2])).unwrap_or(&1);
        format!("line {line}: {}: {message}", path[1])
    }

    fn note_lines(&mut self, parent: &[String], table: &DeTable, line_ends: &[usize]) {
        for (key, value) in table {
            let path = [parent, &[key.get_ref().to_string()]].concat();
            if let DeValue::Table(table) = value.get_ref() {
                self.note_lines(&path, table, line_ends);
            }
            self.lines.insert(path, 1 + line_ends.partition_point(|end| *end < key.span().start));
        }
    }
}
