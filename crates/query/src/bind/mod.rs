//! Turns a syntax tree into a typed expression. Names are resolved, and operators chosen, as Postgres would.

mod aggregate;
mod by_text;
mod calls;
mod case;
mod collation;
mod compare;
mod functions;
mod modifiers;
mod order;
mod scalar;
mod subquery;
mod typed;
mod zone;

use std::rc::Rc;
use std::sync::Arc;

pub use aggregate::aggregate;
pub use subquery::has_own_form;
use sv_expr::{Comparison, Expr, Op};
use sv_model::{Column, Order, Table, TypeKind};
pub use typed::Binding;
use typed::Typed;
pub use zone::ZoneUse;

use crate::dependencies::Dependencies;
use crate::examples::UNGIVEN;
use crate::parse::{Checked, Node, SortItem, TypeName};
use crate::value::{Allowance, Ty, Value};
use crate::{Collations, Origin};

/// `BETWEEN` and `IN` repeat their operand, so that nesting them multiplies it. This bounds the result,
/// in bytes of constants and [`NODE_WEIGHT`] for each node.
const MAX_WEIGHT: usize = 8 << 20;
const NODE_WEIGHT: usize = 100;

/// Binds a filter. `tables` are all that the query names, the outer one first.
pub fn filter(
    node: &Node,
    tables: &[Arc<Table>],
    collations: &Collations,
    dependencies: &mut Dependencies,
    binding: Rc<Binding>,
) -> Checked<Expr> {
    let mut binder = Binder { binding, ..Binder::new(tables, collations, dependencies) };
    let filter = binder.filter(node)?;
    // Other values must stay within the weight even if every node is a constant.
    let nodes = binder.weight.div_ceil(NODE_WEIGHT);
    binder.binding.recorder.limit_texts(MAX_WEIGHT.saturating_sub(binder.weight) / nodes);
    Ok(filter)
}

pub fn order(
    items: &[SortItem],
    table: &Arc<Table>,
    collations: &Collations,
    dependencies: &mut Dependencies,
) -> Checked<Order> {
    Binder::new(std::slice::from_ref(table), collations, dependencies).order(items)
}

/// How the result of an expression is used.
#[derive(Clone, Copy, PartialEq)]
enum Context {
    /// It only matters whether the result is true, as in a `WHERE`. NULL and false may stand for each other.
    Filter,
    Value,
}

/// One mention of a table in a `FROM`, or the outer table.
struct Relation<'a> {
    table: &'a Arc<Table>,
    alias: Option<&'a str>,
}

impl Relation<'_> {
    fn name(&self) -> &str {
        self.alias.unwrap_or(&self.table.name.name)
    }

    fn answers_to(&self, qualifiers: &[String]) -> bool {
        match qualifiers {
            [] => true,
            [name] => self.name() == name,
            [schema, name] => {
                self.alias.is_none() && self.name() == name && self.table.name.schema == *schema
            }
            _ => false,
        }
    }
}

struct Binder<'a> {
    tables: &'a [Arc<Table>],
    collations: &'a Collations,
    dependencies: &'a mut Dependencies,
    relations: Vec<Relation<'a>>,
    /// The relations of each enclosing select, the innermost last.
    scopes: Vec<std::ops::Range<usize>>,
    weight: usize,
    binding: Rc<Binding>,
    /// Who chose the parameters that have been seen so far under the node that is being bound.
    origin: Origin,
}

impl<'a> Binder<'a> {
    fn new(
        tables: &'a [Arc<Table>],
        collations: &'a Collations,
        dependencies: &'a mut Dependencies,
    ) -> Binder<'a> {
        Binder {
            tables,
            collations,
            dependencies,
            relations: vec![Relation { table: &tables[0], alias: None }],
            scopes: std::iter::once(0..1).collect(),
            weight: 0,
            binding: Binding::new(Allowance::new(0).into()),
            origin: Origin::Author,
        }
    }

    fn filter(&mut self, node: &'a Node) -> Checked<Expr> {
        self.bind_in(node, Context::Filter)?.condition()
    }

    fn bind(&mut self, node: &'a Node) -> Checked<Typed> {
        self.bind_in(node, Context::Value)
    }

    fn bind_all(&mut self, nodes: &'a [Node]) -> Checked<Vec<Typed>> {
        nodes.iter().map(|node| self.bind(node)).collect()
    }

    /// The result has the origin of the parameters under the node, even if they were folded into one constant.
    fn bind_in(&mut self, node: &'a Node, context: Context) -> Checked<Typed> {
        let siblings = std::mem::take(&mut self.origin);
        let typed = self.bind_node(node, context)?;
        let noted = &mut self.dependencies.on(self.tables[0].id).zone_use;
        *noted = self.binding.zone_use.get().max(*noted);
        let origin = self.origin;
        self.origin = origin.max(siblings);
        Ok(Typed { origin, binding: Some(self.binding.clone()), ..typed }.chosen_by(origin))
    }

    fn bind_node(&mut self, node: &'a Node, context: Context) -> Checked<Typed> {
        let typed = match node {
            Node::Column(names) => self.column(names)?,
            Node::Number(digits) => number(digits, &self.binding.allowance)?,
            Node::Untyped(text) => {
                Typed::new(Expr::new(Op::Literal(Ty::Unknown, text.clone()), []), Ty::Unknown)
            }
            Node::Param(number, text, origin) => {
                self.origin = *origin;
                let mut value = Expr::new(Op::Literal(Ty::Unknown, Some(text.clone())), []);
                if text != UNGIVEN {
                    value.place = self.binding.recorder.parameter(*number, self.binding.is_clients);
                }
                Typed::new(value, Ty::Unknown)
            }
            Node::Bool(value) => Typed::boolean(Expr::boolean(*value)),
            Node::And(terms) | Node::Or(terms) => {
                let terms = terms.iter().map(|term| self.bind_in(term, context)?.condition());
                let terms = terms.collect::<Checked<Vec<_>>>()?;
                Typed::boolean(if matches!(node, Node::And(_)) { Expr::all(terms) } else { Expr::any(terms) })
            }
            Node::Call(name, operands) => self.operation(name, operands, context)?,
            Node::Case(case) => self.case(case, context)?,
            Node::Cast(operand, name) => self.cast(operand, name)?,
            Node::Collate(operand, choice) => self.collate(operand, choice)?,
            Node::InList(operands) => Typed::boolean(self.in_list(&operands[0], &operands[1..])?),
            Node::Quantified { operator, all, operands } => {
                let comparison =
                    compare::named(operator).ok_or(format!("{operator} is not supported with ANY or ALL"))?;
                let (left, array) = (self.bind(&operands[0])?, self.bind(&operands[1])?);
                Typed::boolean(self.quantified(comparison, *all, left, array)?)
            }
            Node::Row(_) => {
                return Err(
                    "a row such as (a, b) can only be compared with another of the same length".into()
                );
            }
            Node::Scalar(subquery) => Typed::boolean(self.scalar(subquery, context)?),
            Node::Subquery(subquery) => Typed::boolean(self.subquery(subquery)?),
        };
        // Making an object sorts its keys by their length in bytes, which shows when it is printed.
        let takes_part = matches!(node, Node::Call(name, _) if matches!(&**name, "->" | "#>" | "[]" | "jsonb_extract_path()"));
        if *typed.ty.element() == Ty::Jsonb && !takes_part && !matches!(node, Node::Column(_)) {
            self.check_encoding("making jsonb, as by a cast,", |encoding| encoding == "SQL_ASCII")?;
        }
        self.weight += NODE_WEIGHT + typed.constant_bytes();
        if self.weight > MAX_WEIGHT {
            return Err("the filter is too large: pass a long list as an array, as in id = ANY($1)".into());
        }
        Ok(typed)
    }

    /// Binds an operator. Those that take rows or repeat an operand need the operands' syntax, and the rest
    /// only their types.
    fn operation(&mut self, name: &str, operands: &'a [Node], context: Context) -> Checked<Typed> {
        Ok(Typed::boolean(match (name, operands) {
            ("BETWEEN", [operand, low, high]) => Expr::all([
                self.compare_nodes(Comparison::GreaterOrEqual, operand, low, context)?,
                self.compare_nodes(Comparison::LessOrEqual, operand, high, context)?,
            ]),
            (_, [left, right]) if let Some(comparison) = compare::named(name) => {
                self.compare_nodes(comparison, left, right, context)?
            }
            ("now()", []) => return Ok(Typed::new(Expr::new(Op::Now(0), []), Ty::Timestamptz)),
            ("UNION", branches) => self.union(branches)?,
            ("nullif()", [value, other]) => return self.null_if(value, other),
            ("IS NULL", [Node::Scalar(subquery)]) => {
                self.scalar_is_not_null(subquery, Context::Value)?.negated()
            }
            ("IS NOT NULL", [Node::Scalar(subquery)]) => self.scalar_is_not_null(subquery, context)?,
            ("IS DISTINCT FROM", [Node::Row(left), Node::Row(right)]) if left.len() == right.len() => {
                let pairs = self.bind_all(left)?.into_iter().zip(self.bind_all(right)?);
                let tests = pairs.map(|pair| Ok(self.call(name, <[_; 2]>::from(pair).into())?.expr));
                Expr::any(tests.collect::<Checked<Vec<_>>>()?)
            }
            _ => {
                let operands = self.bind_all(operands)?;
                return self.call(name, operands);
            }
        }))
    }

    /// Resolves a column's name, looking in the innermost select first.
    fn column(&mut self, names: &[String]) -> Checked<Typed> {
        let (name, qualifiers) = names.split_last().ok_or("a column needs a name")?;
        for scope in self.scopes.iter().rev() {
            let mut named =
                scope.clone().filter(|place| self.relations[*place].answers_to(qualifiers)).peekable();
            let is_hiding = !qualifiers.is_empty() && named.peek().is_some();
            let mut found = named.filter_map(|place| {
                let table = self.relations[place].table;
                self.dependencies.on(table.id).note_column_name(name);
                Some((place, table.column_named(name)?))
            });
            match (found.next(), found.next()) {
                (Some((relation, column)), None) => return Typed::column(relation, column),
                (Some(_), Some(_)) => {
                    return Err(format!("column \"{name}\" is ambiguous: put its table before it"));
                }
                _ if is_hiding => break,
                _ => {}
            }
        }
        Err(format!("column \"{}\" does not exist", names.join(".")))
    }

    fn columns(&self) -> impl Iterator<Item = &'a Column> + use<'a> {
        self.tables.iter().flat_map(|table| &table.columns)
    }

    fn cast(&mut self, operand: &'a Node, name: &TypeName) -> Checked<Typed> {
        let ty = match (self.type_named(name), by_text::kind_named(name)) {
            (Err(_), Some(kind)) => return by_text::cast_constant(self.bind(operand)?, kind),
            (ty, _) => ty?,
        };
        // The cast reaches each item, which is what gives ARRAY[]::int[] and ARRAY['1']::int[] their type.
        if let (Node::Call(array, items), Ty::Array(element)) = (operand, &ty)
            && array == "ARRAY"
        {
            let items = self.bind_all(items)?.into_iter().map(|item| item.cast(element));
            return calls::make_array(items.collect::<Checked<_>>()?, (**element).clone());
        }
        let operand = self.bind(operand)?;
        self.cast_explicitly(operand, &ty)
    }

    fn type_named(&mut self, name: &TypeName) -> Checked<Ty> {
        let builtin = name.sql.as_deref().and_then(Ty::builtin);
        let ty = builtin.map_or_else(|| self.enum_named(name), Ok)?;
        Ok(if name.is_array { ty.array() } else { ty })
    }

    /// An enum is known only if a column of the query's tables has it. As for tables, the default schema is `public`.
    fn enum_named(&mut self, written: &TypeName) -> Checked<Ty> {
        let unsupported = format!("a cast to {} is not supported", written.text);
        let (name, schema) = written.path.split_last().ok_or(&unsupported)?;
        let mut advice = None;
        for table in self.tables {
            let is_named =
                |column: &&Column| matches!(column.ty.kind, TypeKind::Enum(_)) && column.ty.name == *name;
            for column in table.columns.iter().filter(is_named) {
                let own = column.ty.qualifier.as_deref().unwrap_or("public");
                if schema == [own] || (schema.is_empty() && column.ty.qualifier.is_none()) {
                    self.dependencies.note_enum_name(name);
                    self.dependencies.on(table.id).cast_to.insert(column.slot);
                    return Ok(Ty::of(&column.ty).element().clone());
                }
                advice =
                    Some(format!("{unsupported}: the enum of \"{}\" is \"{own}\".\"{name}\"", column.name));
            }
        }
        Err(advice.unwrap_or(unsupported))
    }
}

/// Binds a number. As in Postgres, its type is the first of `int4`, `int8` and `numeric` that can hold it.
fn number(digits: &str, allowance: &Allowance) -> Checked<Typed> {
    let ty = match digits.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => Ty::Int4,
        Ok(_) => Ty::Int8,
        Err(_) => Ty::Numeric,
    };
    let value = Value::input(&ty, digits, allowance)
        .map_err(|error| format!("{digits} is not a valid number: {error}"))?;
    Ok(Typed::constant(&value, ty))
}
