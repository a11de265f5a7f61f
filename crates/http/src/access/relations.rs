//! The relations that the operator declares between named shapes, and the `include` by which a request asks for them.
//!
//! A relation only says how rows are linked. Which of them a user may see is up to the shape that it names.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::Value;
use sv_query::{Joined, Joins, Link, MAX_RELATIONS, QueryError, Related, Shape, Window};

use super::named::{NamedShape, Relation};
use super::parameters::{Parameters, refuse_blank};
use crate::transport::problem::Problem;

/// All the shapes of a file.
type Shapes = BTreeMap<String, Arc<NamedShape>>;

/// The relations that a request asks for, by their names.
type Include = BTreeMap<String, Included>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Included {
    #[serde(rename = "where")]
    filter: Option<String>,
    #[serde(default)]
    params: Vec<String>,
    order_by: Option<String>,
    limit: Option<NonZeroU32>,
    #[serde(default)]
    include: Include,
}

fn invalid(message: String) -> QueryError {
    QueryError { parameter: "include", message: message.chars().take(500).collect() }
}

/// The relations that a request for a named shape includes, each as the holder of these claims may see it.
pub(crate) fn included(
    shapes: &Shapes,
    named: &NamedShape,
    request: (&Value, &Parameters),
) -> Result<Vec<Related>, Problem> {
    // An application may have a parameter of its own by this name.
    let is_ours = |text: &&str| {
        !named.requested().any(|own| own == "include")
            && (text.starts_with('{') || !named.relations().is_empty())
    };
    let Some(text) = request.1.include.as_deref().filter(is_ours) else { return Ok(Vec::new()) };
    let example = r#"{"comments":{"order_by":"id DESC","limit":3}}"#;
    let include = serde_json::from_str(text)
        .map_err(|error| invalid(format!("send JSON such as {example}: {error}")))?;
    let mut all = Vec::new();
    add_included(shapes, (named, &include), request, &mut all)?;
    Ok(all)
}

/// Adds the shapes that the subqueries of a client's filter name, each as the holder of these claims may see it. One to which no
/// relation leads is left out, so that the filter is refused whether or not it exists.
pub(crate) fn with_joins(
    shapes: &Shapes,
    (named, mut shape): (&NamedShape, Shape),
    (claims, parameters): (&Value, &Parameters),
) -> Result<Shape, Problem> {
    let Some(narrowing) = &mut shape.narrowing else { return Ok(shape) };
    let wanted = Joins::names_in(narrowing.filter.as_deref().unwrap_or_default());
    if wanted.is_empty() {
        return Ok(shape);
    }
    let (own_name, _) = shapes.iter().find(|(_, it)| std::ptr::eq(&***it, named)).expect("it is among them");
    let (mut joined, mut parents) = (BTreeMap::<String, Joined>::new(), vec![own_name]);
    while let Some(parent) = parents.pop() {
        for Relation { shape: name, on, .. } in
            shapes[parent].relations().values().filter(|it| wanted.contains(&it.shape))
        {
            if !joined.contains_key(name) {
                let (shape, queryable_columns) =
                    (shapes[name].whole(claims, parameters)?, shapes[name].queryable_columns());
                joined.insert(name.clone(), Joined { shape, queryable_columns, relations: Vec::new() });
                parents.extend((name != own_name).then_some(name));
            }
            let relations = &mut joined.get_mut(name).expect("it has been added").relations;
            relations.push((parent.clone(), on.clone().into_iter().collect()));
        }
    }
    narrowing.joins = Some(Box::new(Joins { own_name: own_name.clone(), shapes: joined }));
    Ok(shape)
}

/// Adds the relations of the last one in `all`, or of the query's own rows if there is none yet.
fn add_included(
    shapes: &Shapes,
    (named, include): (&NamedShape, &Include),
    (claims, parameters): (&Value, &Parameters),
    all: &mut Vec<Related>,
) -> Result<(), Problem> {
    let parent = all.len();
    for (name, wanted) in include {
        let Some(relation) = named.relations().get(name) else {
            let known = Vec::from_iter(named.relations().keys());
            return Err(invalid(format!("`{name:.60}` is not among the shape's relations, {known:?}")).into());
        };
        if all.len() == MAX_RELATIONS {
            return Err(invalid(format!("a query can include {MAX_RELATIONS} relations: use two")).into());
        }
        let related = &shapes[&relation.shape];
        let added = wanted.narrowing(relation).map_err(|error| invalid(format!("{name}: {error}")))?;
        let link = relation.link(name, parent);
        all.push(Related { link, shape: related.narrowed(related.whole(claims, parameters)?, added)? });
        add_included(shapes, (related, &wanted.include), (claims, parameters), all)?;
    }
    Ok(())
}

impl Relation {
    /// The parent's [example](NamedShape::example) with this relation included. A client may order a relation that is
    /// `one`, so that is left out.
    pub fn example(&self, name: &str, parent: &NamedShape, shapes: &Shapes) -> Shape {
        let (link, shape) = (Link { is_one: false, ..self.link(name, 0) }, shapes[&self.shape].example());
        Shape { relations: vec![Related { link, shape }], ..parent.example() }
    }

    fn link(&self, name: &str, parent: usize) -> Link {
        let on = self.on.clone().into_iter().collect();
        Link { name: name.into(), shape: self.shape.clone(), parent, on, is_one: self.one }
    }

    /// Finds the mistakes that need no database.
    pub(crate) fn check(&self, parent: &NamedShape, shapes: &Shapes) -> Result<(), String> {
        let name = &self.shape;
        let related = shapes.get(name).ok_or_else(|| format!("no shape has the name `{name}`"))?;
        if self.on.is_empty() {
            Err(r#"`on` must link a column to one of the other shape's, as in { id = "issue_id" }"#.into())
        } else if related.has_limit() {
            Err(format!("`{name}` has a `limit` of its own: name a shape that has none"))
        } else if let Some(lacking) = related.requested().find(|it| !parent.requested().any(|own| own == *it))
        {
            Err(format!("`{name}` takes `{lacking}` from the request, so this shape must take it too"))
        } else {
            Ok(())
        }
    }
}

impl Included {
    /// The filter, values and window by which the request narrows the relation's shape.
    fn narrowing(&self, relation: &Relation) -> Result<Shape, QueryError> {
        refuse_blank("where", self.filter.as_deref())?;
        refuse_blank("order_by", self.order_by.as_deref())?;
        if self.filter.is_none() && !self.params.is_empty() {
            return Err(invalid("there are `params`, but no `where` to use them in".into()));
        } else if self.limit.is_some() && self.order_by.is_none() {
            return Err(invalid("`limit` needs an `order_by`, such as `created_at DESC`".into()));
        }
        let limit = if relation.one { NonZeroU32::MIN } else { self.limit.unwrap_or(NonZeroU32::MAX) };
        let window = self.order_by.clone().map(|order_by| Window { order_by, limit });
        let params = (1..).zip(self.params.iter().cloned()).collect();
        Ok(Shape { filter: self.filter.clone(), params, window, ..Shape::default() })
    }
}
