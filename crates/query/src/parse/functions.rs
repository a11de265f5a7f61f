//! Converts `CASE` and calls of functions, including those whose arguments are separated by keywords.

use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, TrimWhereField};

use super::{CaseSyntax, Checked, Converter, Node, qualified, refusals, unsupported};

/// Whether a function gives the time. A query is evaluated at one instant, so they all give the same.
pub fn is_now(name: &str) -> bool {
    matches!(name, "now" | "transaction_timestamp" | "statement_timestamp" | "clock_timestamp")
}

impl Converter<'_> {
    pub fn call(&mut self, expr: Expr) -> Checked<Node> {
        Ok(match expr {
            Expr::Function(function) => self.function(function)?,
            Expr::Case { operand, conditions, else_result, .. } => {
                let operand = operand.map(|operand| self.node(*operand)).transpose()?;
                let arms =
                    conditions.into_iter().map(|arm| Ok((self.node(arm.condition)?, self.node(arm.result)?)));
                let arms = arms.collect::<Checked<_>>()?;
                let otherwise = else_result.map_or(Ok(Node::Untyped(None)), |result| self.node(*result))?;
                Node::Case(Box::new(CaseSyntax { operand, arms, otherwise }))
            }
            Expr::Substring { expr, substring_from, substring_for, .. }
                if substring_from.is_some() || substring_for.is_some() =>
            {
                let text = self.node(*expr)?;
                let start = substring_from.map_or(Ok(Node::Number("1".into())), |start| self.node(*start))?;
                let count = substring_for.map(|count| self.node(*count)).transpose()?;
                Node::Call("substring()".into(), [text, start].into_iter().chain(count).collect())
            }
            Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim()",
                    Some(TrimWhereField::Trailing) => "rtrim()",
                    Some(TrimWhereField::Both) | None => "btrim()",
                };
                let characters =
                    trim_what.map(|it| *it).into_iter().chain(trim_characters.into_iter().flatten());
                Node::Call(name.into(), self.nodes([*expr].into_iter().chain(characters))?)
            }
            Expr::Position { expr, r#in } => Node::Call("strpos()".into(), self.nodes([*r#in, *expr])?),
            Expr::Extract { field, expr, .. } => {
                let field = Node::Untyped(Some(field.to_string().trim_matches(['\'', '"']).into()));
                Node::Call("EXTRACT".into(), vec![field, self.node(*expr)?])
            }
            other => return Err(unsupported(&other)),
        })
    }

    fn now(&mut self) -> Node {
        self.reads_clock = true;
        Node::Call("now()".into(), Vec::new())
    }

    fn function(&mut self, mut function: Function) -> Checked<Node> {
        let name = qualified(&function.name)?.join(".");
        // These look like functions but are syntax, so they have no schema.
        let is_syntax = |name: &&str| ["row", "coalesce", "greatest", "least", "nullif"].contains(name);
        let name = name.strip_prefix("pg_catalog.").filter(|name| !is_syntax(name)).unwrap_or(&name);
        if let Some(refusal) = refusals::of_function(name) {
            return Err(refusal);
        }
        let FunctionArguments::List(list) = &mut function.args else {
            let is_bare = function.args == FunctionArguments::None;
            return match name {
                "current_timestamp" if is_bare => Ok(self.now()),
                "current_date" | "localtimestamp" if is_bare => Err(crate::local_time::NEEDS_ZONE.into()),
                _ => Err(unsupported(&function)),
            };
        };
        let arguments = std::mem::take(&mut list.args);
        // Whatever else the call has, such as DISTINCT or OVER, shows when it is printed.
        if function.to_string() != format!("{}()", function.name) || name != name.to_ascii_lowercase() {
            return Err(unsupported(&function));
        } else if arguments.is_empty() && is_now(name) {
            return Ok(self.now());
        }
        let argument = |argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.node(expr),
            other => Err(unsupported(&other)),
        };
        let arguments = arguments.into_iter().map(argument).collect::<Checked<_>>()?;
        Ok(if name == "row" { Node::Row(arguments) } else { Node::Call(format!("{name}()"), arguments) })
    }
}
