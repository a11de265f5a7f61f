//! Typed expressions. Every node is an operator with a list of arguments, so only evaluation needs to know
//! what each operator means.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::value::{TextOrder, Ty};
use sv_model::{Key, KeySpec, Slot, Table};

use crate::function::Function;

/// The number of the outer query or of a subquery, among the selects of a plan.
pub type SelectId = usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expr {
    pub op: Op,
    pub arguments: Vec<Expr>,
    /// Who chose a constant that is not a boolean. Planning takes it away along with the constant.
    #[serde(skip)]
    pub origin: Origin,
    /// It is set if the constant is derived from a parameter. Planning takes that away too.
    #[serde(skip)]
    pub place: Option<Place>,
}

/// The number by which the query crate's recipes know a constant.
pub type Place = u32;

/// Some of the keys of an `IN` list. Neighbouring keys that come from no parameter are in one part.
#[derive(Clone, Debug, PartialEq)]
pub struct ListPart {
    pub keys: Vec<Key>,
    pub place: Option<Place>,
}

/// The operator of a node. Digests include each variant's number, so add a new one just before `List`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    Column {
        /// Which mention of a table in the query the column belongs to. Only binding uses this.
        #[serde(skip)]
        relation: usize,
        slot: Slot,
        ty: Ty,
    },
    /// A constant, as text. In a finished plan it is a boolean or NULL, since the others become an
    /// [`Op::Constant`].
    Literal(Ty, Option<String>),
    /// The scalar with this number in the subscription's parameters.
    Constant(Ty, usize),
    And,
    Or,
    Not,
    IsNull,
    IsDistinct,
    Compare(Comparison, TextOrder),
    /// `ANY (array)` or `ALL (array)`.
    Quantified {
        comparison: Comparison,
        all: bool,
        order: TextOrder,
    },
    /// Whether the argument is in the list with this number in the subscription's parameters.
    Member(Ty, usize),
    /// Whether the arguments, as a key of these types, are among a subquery's values. The first `listed`
    /// follow the NULL rules of `IN`. The rest are correlations, which NULL simply fails.
    In {
        select: SelectId,
        types: Vec<Ty>,
        listed: usize,
    },
    Coalesce,
    Call(Function),
    /// The arguments are each condition followed by its result, and then the result for `ELSE`.
    Case,
    /// Holds a client's filter on a named shape. It evaluates to true, so that nothing tests its argument on a row that
    /// the shape hides. Whoever needs the exact result tests that afterwards.
    Narrowing,
    /// `now()`, with the select that reads the clock. Planning gives it that number.
    Now(SelectId),
    /// An `IN` list before planning, which turns it into an [`Op::Member`].
    #[serde(skip)]
    List(Ty, Vec<ListPart>, Origin),
    /// A subquery before planning, which turns it into an [`Op::In`].
    #[serde(skip)]
    Subquery(Box<Subquery>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Subquery {
    pub table: Arc<Table>,
    pub filter: Expr,
    pub output: KeySpec,
    /// The left side, if it is columns whose groups can be looked up by the subquery's values.
    pub left: Option<KeySpec>,
    pub types: Vec<Ty>,
    pub listed: usize,
    /// Whether a value is in its result only if two rows have it.
    pub needs_two_rows: bool,
    /// Who chose the parameters in the subquery's SQL, taken together.
    pub origin: Origin,
}

/// Who chose a constant. One that is computed from several has the last of their origins in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// Whoever wrote the filter.
    #[default]
    Author,
    /// A token's claim that is one value. It is refused where an array is wanted, so `"{a,b}"` is never a list.
    Claim,
    /// A token's claim that is a list. It is refused where anything but an array is wanted.
    ClaimList,
    /// A client that is not trusted. It should not decide which rows are read, if a claim can.
    Client,
}

impl Origin {
    pub fn is_claim(self) -> bool {
        matches!(self, Origin::Claim | Origin::ClaimList)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn accepts(self, order: Ordering) -> bool {
        match self {
            Comparison::Equal => order.is_eq(),
            Comparison::NotEqual => order.is_ne(),
            Comparison::Less => order.is_lt(),
            Comparison::LessOrEqual => order.is_le(),
            Comparison::Greater => order.is_gt(),
            Comparison::GreaterOrEqual => order.is_ge(),
        }
    }

    /// The comparison that says the same with its operands exchanged.
    pub fn flipped(self) -> Comparison {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
            symmetric => symmetric,
        }
    }

    pub fn orders(self) -> bool {
        !matches!(self, Comparison::Equal | Comparison::NotEqual)
    }
}

impl Op {
    /// Whether its value can change while the row and the constants stay the same.
    pub fn reads_views(&self) -> bool {
        matches!(self, Op::In { .. } | Op::Now(_))
    }
}

impl Expr {
    pub fn new(op: Op, arguments: impl IntoIterator<Item = Expr>) -> Expr {
        Expr { op, arguments: arguments.into_iter().collect(), origin: Origin::Author, place: None }
    }

    pub fn boolean(value: bool) -> Expr {
        Expr::new(Op::Literal(Ty::Bool, Some(if value { "t" } else { "f" }.into())), [])
    }

    pub fn negated(mut self) -> Expr {
        if self.op == Op::Not { self.arguments.remove(0) } else { Expr::new(Op::Not, [self]) }
    }

    /// Joins the terms with `AND`. Nested ones are flattened, and subqueries go last because they cost most.
    pub fn all(terms: impl IntoIterator<Item = Expr>) -> Expr {
        let mut terms: Vec<Expr> = terms.into_iter().flat_map(|term| term.split(&Op::And)).collect();
        terms.retain(|term| *term != Expr::boolean(true));
        terms.sort_by_key(|term| term.has(&|op| matches!(op, Op::Subquery(_))));
        if terms.len() == 1 { terms.remove(0) } else { Expr::new(Op::And, terms) }
    }

    /// Joins the terms with `OR`. Nested ones are flattened, and `a = 1 OR a = 2` becomes `a IN (1, 2)`.
    pub fn any(terms: impl IntoIterator<Item = Expr>) -> Expr {
        let mut merged: Vec<Expr> = Vec::new();
        for mut term in terms.into_iter().flat_map(|term| term.split(&Op::Or)) {
            let is_list = |expr: &Expr| matches!(expr.op, Op::List(..));
            let candidates = if is_list(&term) { &mut merged[..] } else { &mut [] };
            let same =
                candidates.iter_mut().find(|other| is_list(other) && other.arguments == term.arguments);
            match (same.map(|same| &mut same.op), &mut term.op) {
                (Some(Op::List(ty, parts, origin)), Op::List(other, more, theirs)) if ty == other => {
                    for mut part in more.drain(..) {
                        match parts.last_mut().filter(|last| last.place.or(part.place).is_none()) {
                            Some(last) => last.keys.append(&mut part.keys),
                            None => parts.push(part),
                        }
                    }
                    *origin = *theirs.max(origin);
                }
                _ => merged.push(term),
            }
        }
        if merged.len() == 1 { merged.remove(0) } else { Expr::new(Op::Or, merged) }
    }

    /// Returns the operands if the expression is an `AND` or `OR`, as `junction` says, and otherwise the
    /// expression.
    pub fn split(self, junction: &Op) -> Vec<Expr> {
        if self.op == *junction { self.arguments } else { vec![self] }
    }

    /// Returns a copy in which every constant has the number zero. The real numbers depend on how many constants
    /// the access paths of earlier subqueries have added.
    pub fn unnumbered(&self) -> Expr {
        let op = match &self.op {
            Op::Constant(ty, _) => Op::Constant(ty.clone(), 0),
            Op::Member(ty, _) => Op::Member(ty.clone(), 0),
            other => other.clone(),
        };
        Expr::new(op, self.arguments.iter().map(Expr::unnumbered))
    }

    /// Returns a copy without the labels by which it orders enums.
    pub fn unlabelled(&self) -> Expr {
        let op = match &self.op {
            Op::Call(Function::Rank(_)) => Op::Call(Function::Rank(Vec::new())),
            other => other.clone(),
        };
        Expr::new(op, self.arguments.iter().map(Expr::unlabelled))
    }

    /// How many operators and operands it has.
    pub fn size(&self) -> usize {
        1 + self.arguments.iter().map(Expr::size).sum::<usize>()
    }

    pub fn has(&self, test: &impl Fn(&Op) -> bool) -> bool {
        test(&self.op) || self.arguments.iter().any(|argument| argument.has(test))
    }

    /// Returns the relation and slot of every column that the expression reads outside its subqueries.
    pub fn columns(&self) -> Vec<(usize, Slot)> {
        match self.op {
            Op::Column { relation, slot, .. } => vec![(relation, slot)],
            _ => self.arguments.iter().flat_map(Expr::columns).collect(),
        }
    }

    /// If the expression is a plain column that can be a key, returns its slot and the key's form.
    pub fn key_column(&self) -> Option<(Slot, sv_model::KeyForm)> {
        if let Op::Column { slot, ty, .. } = &self.op { Some((*slot, ty.key_form()?)) } else { None }
    }
}
