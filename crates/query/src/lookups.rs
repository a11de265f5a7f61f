//! Recognizes the conditions of a filter that can be served by looking rows up by key.
//!
//! A lookup may find more rows than its condition accepts, since the whole filter is tested on each row afterwards.
//! It must never find fewer.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_expr::{Comparison, Expr, Function, Op};
use sv_model::{Axis, Grid, JsonStep, Key, KeyForm, KeySpec, Slot, SortColumn, Table};

use crate::recipe::{List, Recorder, expr_bytes};
use crate::value::text::Casing;
use crate::value::{Ty, Value, printed};

/// Prefixes are cut to one of these lengths, since every length that is in use is an arrangement.
const PREFIX_LENGTHS: [u8; 10] = [1, 2, 3, 4, 6, 8, 12, 16, 24, 32];

/// A jsonb path is a key only if it has at most this many names, and bytes in them. A fill repeats the path for each of
/// its keys, and Postgres takes each copy apart again for every row that it tests.
const MOST_PATH_NAMES: usize = 16;
const MOST_PATH_BYTES: usize = 256;

/// One part of a key, with the values that the filter allows for it.
#[derive(Clone, PartialEq)]
pub struct Lookup {
    pub slot: Slot,
    pub form: KeyForm,
    pub keys: List,
    /// The number of the constant that lists exactly these keys, if there is one.
    pub constant: Option<usize>,
    /// The place among the conditions of the one that accepts exactly the rows that this finds, if there is one.
    pub replaces: Option<usize>,
    /// Whether it is a range with an open end, or one that spans over half of the column's values.
    pub is_broad: bool,
    /// The places of the conditions that its keys come from.
    pub places: Vec<usize>,
}

impl Lookup {
    /// Whether it can be in one key with a part of which a row has many values.
    pub fn can_be_repeated(&self, recorder: &Recorder) -> bool {
        self.form.is_multivalued()
            || recorder.decide(&[&self.keys], |lists| {
                let mut values = lists[0].iter().flat_map(Key::cells).flatten();
                values.all(|value| value.len() <= KeySpec::MAX_REPEATED_BYTES)
            })
    }

    /// That of a condition which accepts just the keys of a constant.
    fn of_list(place: usize, (slot, form): (Slot, KeyForm), constant: usize, keys: List) -> Lookup {
        let (constant, replaces) = (Some(constant), Some(place));
        Lookup { slot, form, keys, constant, replaces, is_broad: false, places: vec![place] }
    }
}

/// The lookups of the conditions that list the values of a column. They are of the same kind whatever the values are.
pub fn plain(conditions: &[&Expr], constants: &[List]) -> Vec<Lookup> {
    let lookup = |(place, condition): (usize, &&Expr)| {
        let Op::Member(_, constant) = condition.op else { return None };
        let column = condition.arguments[0].key_column()?;
        Some(Lookup::of_list(place, column, constant, constants[constant].without_nulls()))
    };
    conditions.iter().enumerate().filter_map(lookup).collect()
}

/// The lookups for conditions that are joined by AND. If they are a window's, `leading` is the first column of its order.
pub fn all(
    conditions: &[&Expr],
    constants: &[List],
    (table, leading): (&Arc<Table>, Option<&SortColumn>),
    recorder: &Recorder,
) -> Vec<Lookup> {
    let mut lookups = plain(conditions, constants);
    let may_have_key = |(_, condition): &(usize, &Expr)| match condition.op {
        Op::Member(..) => condition.arguments[0].key_column().is_none(),
        Op::Quantified { .. } | Op::Call(_) | Op::Compare(..) => true,
        _ => false,
    };
    let others = conditions.iter().copied().enumerate().filter(may_have_key);
    let others = Vec::from_iter(others.map(|(place, condition)| (place, condition.clone())));
    let mut numbers = Vec::new();
    others.iter().for_each(|(_, condition)| add_constants(condition, &mut numbers));
    if numbers.is_empty() {
        return lookups;
    }
    numbers.sort_unstable();
    recorder.keep(others.iter().map(|(_, condition)| expr_bytes(condition)).sum());
    let lists = Vec::from_iter(numbers.iter().map(|number| &constants[*number]));
    let (table, leading) = (table.clone(), leading.cloned());
    let (derived, keys) = recorder.decide_and_derive(&lists, move |lists| {
        let recognizer = Recognizer { table: &table, numbers: &numbers, lists, leading: leading.as_ref() };
        let single = others.iter().filter_map(|(place, condition)| recognizer.lookup(*place, condition));
        single.chain(recognizer.ranges(&others)).unzip::<_, _, Vec<_>, _>()
    });
    lookups.extend(derived.into_iter().zip(keys).map(|(lookup, keys)| Lookup { keys, ..lookup }));
    // Of two that cost the same, the first is chosen.
    lookups.sort_by_key(|it| if let KeyForm::Bucket(_) = it.form { usize::MAX } else { it.places[0] });
    lookups
}

fn add_constants(expr: &Expr, numbers: &mut Vec<usize>) {
    if let Op::Constant(_, number) | Op::Member(_, number) = expr.op {
        numbers.push(number);
    }
    expr.arguments.iter().for_each(|argument| add_constants(argument, numbers));
}

/// Finds the lookups whose kind depends on the constants. Each is returned with its keys beside it.
struct Recognizer<'a> {
    table: &'a Table,
    /// The numbers of the conditions' constants in ascending order, and the keys of each.
    numbers: &'a [usize],
    lists: &'a [&'a [Key]],
    leading: Option<&'a SortColumn>,
}

impl Recognizer<'_> {
    fn list(&self, constant: usize) -> &[Key] {
        self.lists[self.numbers.binary_search(&constant).expect("a condition has it")]
    }

    fn lookup(&self, place: usize, condition: &Expr) -> Option<(Lookup, Vec<Key>)> {
        let (slot, form, texts, is_exact) = match (&condition.op, &condition.arguments[..]) {
            (Op::Member(_, constant), [operand]) => {
                let keys = Vec::from_iter(self.list(*constant).iter().filter(|key| !key.has_null()).cloned());
                let part = self.computed_text(operand, &keys)?;
                return Some((Lookup::of_list(place, part, *constant, List::default()), keys));
            }
            (Op::Quantified { comparison: Comparison::Equal, all: false, .. }, [item, array]) => {
                let (ty, item) = self.value(item)?;
                let (slot, form) = elements(array, ty)?;
                (slot, form, vec![key_text(&item, ty)?], true)
            }
            (Op::Call(function), [left, right]) => self.operator(function, left, right).or_else(|| {
                self.operator(&Function::Overlaps, right, left).filter(|_| *function == Function::Overlaps)
            })?,
            _ => return None,
        };
        let keys = texts.iter().map(|text| Key::new([Some(text.as_bytes())])).collect();
        let (replaces, places) = (is_exact.then_some(place), vec![place]);
        Some((
            Lookup { slot, form, keys: List::default(), constant: None, replaces, is_broad: false, places },
            keys,
        ))
    }

    /// A column on the left and a constant on the right. The last part of the result says whether it is exact.
    fn operator(
        &self,
        function: &Function,
        left: &Expr,
        right: &Expr,
    ) -> Option<(Slot, KeyForm, Vec<String>, bool)> {
        let (ty, value) = self.value(right)?;
        let items = |array: &[Value<'_>]| {
            Vec::from_iter(array.iter().filter_map(|item| key_text(item, ty.element())))
        };
        let (slot, form, texts, needs_all) = match (function, &value) {
            (Function::Overlaps | Function::Contains, Value::Array(array)) => {
                let (slot, form) = elements(left, ty.element())?;
                (slot, form, items(&array.items), *function == Function::Contains)
            }
            (Function::JsonHas { all }, Value::Array(array)) => {
                (jsonb(left)?, KeyForm::JsonNames, items(&array.items), *all)
            }
            (Function::JsonHas { .. }, Value::Text(name)) => {
                return Some((jsonb(left)?, KeyForm::JsonNames, vec![name.to_string()], true));
            }
            (Function::JsonContains, Value::Text(document)) => {
                // Each leaf repeats the way to it, so together they can be a hundred times as long as the document.
                let (slot, mut best) = (jsonb(left)?, None);
                printed::each_leaf(document.as_bytes(), |leaf| {
                    best =
                        rarest(best.take().into_iter().chain([String::from_utf8_lossy(leaf).into_owned()]));
                });
                (slot, KeyForm::JsonLeaves, Vec::from_iter(best), true)
            }
            (Function::StartsWith, Value::Text(prefix)) => return prefix_of(text_column(left)?, prefix),
            (Function::Like { escape }, Value::Text(pattern)) => {
                let end = pattern.find(|next| next == '%' || next == '_' || Some(next) == *escape);
                return prefix_of(text_column(left)?, &pattern[..end.unwrap_or(pattern.len())]);
            }
            _ => return None,
        };
        // If a row must have all of them, any one will do as the key. That is exact if there is no other, even a NULL.
        let is_single = matches!(&value, Value::Array(array) if array.items.len() == 1);
        Some(if needs_all {
            (slot, form, vec![rarest(texts)?], is_single)
        } else {
            (slot, form, texts, true)
        })
    }

    /// An expression of one column that gives text, and that is compared with the keys.
    fn computed_text(&self, operand: &Expr, keys: &[Key]) -> Option<(Slot, KeyForm)> {
        let (Op::Call(function), [argument]) = (&operand.op, &operand.arguments[..]) else { return None };
        let (casing, form) = match function {
            Function::JsonToText => {
                let (slot, steps) = self.json_steps(argument)?;
                return is_short(&steps).then_some((slot, KeyForm::JsonText(steps)));
            }
            Function::Lower(casing) => (casing, KeyForm::Lower(*casing)),
            Function::Upper(casing) => (casing, KeyForm::Upper(*casing)),
            _ => return None,
        };
        let slot = text_column(argument)?;
        // A fill applies the function under the column's own collation.
        let is_own = Casing::of(&self.table.column(slot)?.collation) == Some(*casing);
        (is_own && Casing::are_settled(keys)).then_some((slot, form))
    }

    /// A column followed by at least one `->` or `#>`.
    fn json_steps(&self, expr: &Expr) -> Option<(Slot, Vec<JsonStep>)> {
        let (Op::Call(Function::JsonGet), [document, place]) = (&expr.op, &expr.arguments[..]) else {
            return None;
        };
        let (slot, mut steps) =
            jsonb(document).map(|slot| (slot, Vec::new())).or_else(|| self.json_steps(document))?;
        steps.push(match self.value(place)?.1 {
            Value::Int(place) => JsonStep::Item(place.try_into().ok()?),
            Value::Array(path) => {
                JsonStep::Path(path.items.into_iter().map(Value::into_text).collect::<Option<_>>()?)
            }
            name => JsonStep::Field(name.into_text()?),
        });
        Some((slot, steps))
    }

    /// One lookup for each column that is compared with constants, which has the buckets between its tightest bounds.
    fn ranges(&self, conditions: &[(usize, Expr)]) -> Vec<(Lookup, Vec<Key>)> {
        let mut ranges = BTreeMap::<Slot, ([f64; 2], Vec<usize>)>::new();
        for (place, condition) in conditions {
            let Some((slot, is_lower, bound)) = self.bound(condition) else { continue };
            let ([low, high], places) =
                ranges.entry(slot).or_insert(([f64::NEG_INFINITY, f64::INFINITY], Vec::new()));
            places.push(*place);
            if is_lower { *low = low.max(bound) } else { *high = high.min(bound) }
        }
        let lookup = |(slot, (range, places)): (Slot, ([f64; 2], Vec<usize>))| {
            let column = self.table.column(slot)?;
            let ty = Ty::of(&column.ty);
            let extent = column
                .hints
                .bounds
                .as_ref()
                .and_then(|[low, high]| Some([Axis::place(&ty, low)?, Axis::place(&ty, high)?]));
            let (grid, buckets) = Grid::for_range(Axis::of(&ty)?, range, extent)?;
            let keys = buckets.map(|bucket| Key::new([Some(bucket.to_string().as_bytes())])).collect();
            let spans_over = |share: f64| {
                extent.is_some_and(|[least, greatest]| {
                    range[1].min(greatest) - range[0].max(least) > (greatest - least) * share
                })
            };
            // A window's later page starts at a key and has no end. It seeks in the groups that its first page reads,
            // unless so little of the table is left that it may never have had one.
            let is_page =
                |it: &SortColumn| it.slot == slot && range[usize::from(!it.descending)].is_infinite();
            if self.leading.is_some_and(is_page) && spans_over(1.0 / 8.0) {
                return None;
            }
            let is_broad = grid.has_open_end() || spans_over(0.5);
            let form = KeyForm::Bucket(grid);
            Some((
                Lookup {
                    slot,
                    form,
                    keys: List::default(),
                    constant: None,
                    replaces: None,
                    is_broad,
                    places,
                },
                keys,
            ))
        };
        ranges.into_iter().filter_map(lookup).collect()
    }

    /// The column that a comparison bounds, whether it is from below, and where.
    fn bound(&self, condition: &Expr) -> Option<(Slot, bool, f64)> {
        let (Op::Compare(comparison, _), [left, right]) = (&condition.op, &condition.arguments[..]) else {
            return None;
        };
        let is_greater = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
        // A cast to a wider type leaves a value where it is on the grid. One to `real` would round it.
        let keeps_place = |from: &Ty, to: &Ty| {
            Axis::of(from).is_some() && from.common(to).as_ref() == Some(to) && *to != Ty::Float4
        };
        [(left, right, is_greater), (right, left, !is_greater)].into_iter().find_map(
            |(column, constant, is_lower)| {
                let ((slot, _), (ty, text)) = (column_under(column, keeps_place)?, self.constant(constant)?);
                Some((
                    slot,
                    is_lower,
                    Axis::place(ty, text).filter(|_| comparison.orders() && Axis::of(ty).is_some())?,
                ))
            },
        )
    }

    fn constant<'e>(&self, expr: &'e Expr) -> Option<(&'e Ty, &str)> {
        let Op::Constant(ty, constant) = &expr.op else { return None };
        Some((ty, str::from_utf8(self.list(*constant)[0].cells().next()??).ok()?))
    }

    fn value<'e>(&self, expr: &'e Expr) -> Option<(&'e Ty, Value<'_>)> {
        let (ty, text) = self.constant(expr)?;
        Some((ty, Value::read(ty, text).ok()?))
    }
}

/// A column, perhaps under casts that pass the test.
fn column_under(expr: &Expr, is_harmless: impl Fn(&Ty, &Ty) -> bool) -> Option<(Slot, &Ty)> {
    match &expr.op {
        Op::Column { slot, ty, .. } => Some((*slot, ty)),
        Op::Call(Function::Cast { from, to }) if is_harmless(from, to) => {
            column_under(&expr.arguments[0], is_harmless)
        }
        _ => None,
    }
}

fn is_short(steps: &[JsonStep]) -> bool {
    let lengths = Vec::from_iter(steps.iter().flat_map(|step| match step {
        JsonStep::Field(name) => vec![name.len()],
        JsonStep::Item(_) => vec![0],
        JsonStep::Path(names) => names.iter().map(String::len).collect(),
    }));
    lengths.len() <= MOST_PATH_NAMES && lengths.iter().sum::<usize>() <= MOST_PATH_BYTES
}

fn is_varying_text(ty: &Ty) -> bool {
    matches!(ty, Ty::Text | Ty::Varchar)
}

fn text_column(expr: &Expr) -> Option<Slot> {
    let (slot, ty) = column_under(expr, |from, to| is_varying_text(from) && is_varying_text(to))?;
    is_varying_text(ty).then_some(slot)
}

fn jsonb(expr: &Expr) -> Option<Slot> {
    column_under(expr, |_, _| false).filter(|(_, ty)| **ty == Ty::Jsonb).map(|(slot, _)| slot)
}

/// An array column whose elements print as those of the constant that it is compared with.
fn elements(expr: &Expr, compared_as: &Ty) -> Option<(Slot, KeyForm)> {
    let prints_alike = |from: &Ty, to: &Ty| {
        from == to
            || from.is_exact() && to.is_exact() && from < to
            || is_varying_text(from) && is_varying_text(to)
    };
    let (slot, Ty::Array(element)) =
        column_under(expr, |from, to| prints_alike(from.element(), to.element()))?
    else {
        return None;
    };
    let form =
        element.key_form().filter(|_| element.prints_exactly() && prints_alike(element, compared_as))?;
    Some((slot, KeyForm::Elements(form.into())))
}

fn key_text(value: &Value<'_>, ty: &Ty) -> Option<String> {
    String::from_utf8(value.key(ty).cells().next()??.to_vec()).ok()
}

fn prefix_of(slot: Slot, prefix: &str) -> Option<(Slot, KeyForm, Vec<String>, bool)> {
    let length = PREFIX_LENGTHS.into_iter().rfind(|length| usize::from(*length) <= prefix.chars().count())?;
    Some((slot, KeyForm::Prefix(length), KeyForm::Prefix(length).derive(prefix), false))
}

/// A guess at which of them the fewest rows have: an id is rarer than a word, and a word than `true`.
fn rarest(texts: impl IntoIterator<Item = String>) -> Option<String> {
    let is_constant = |text: &str| {
        ["true", "false", "null"].iter().any(|word| text.trim_end_matches([']', '}']).ends_with(word))
    };
    texts
        .into_iter()
        .max_by_key(|text| (!is_constant(text), text.bytes().filter(u8::is_ascii_digit).count(), text.len()))
}
