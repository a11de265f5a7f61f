//! Imports random policies, and compares what the engine serves with Postgres. `SV_POLICY_SEED` chooses other ones.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::imported::{assert_exact, database};

const TABLES: usize = 60;

/// The values of a type that need no row.
fn constants(ty: &str) -> &'static [&'static str] {
    match ty {
        "bool" => &["true", "(auth.jwt() #>> '{app,open}')::bool", "auth.jwt() -> 'team' IS NULL"],
        "int" => &[
            "2",
            "-1",
            "(auth.jwt() -> 'app' ->> 'team')::int",
            "nullif(current_setting('app.team', true), '')::int",
        ],
        "text" => &[
            "'ann'::text",
            "''::text",
            "auth.email()",
            "(SELECT auth.jwt()) ->> 'email'",
            "auth.jwt() -> 'app' ->> 'role'",
        ],
        _ => &[
            "'ANN'::public.citext",
            "auth.email()::public.citext",
            "(auth.jwt() ->> 'email')::public.citext",
        ],
    }
}

/// The operations that give a type. Each operand is its own type, between two `@`.
fn operations(ty: &str) -> &'static [&'static str] {
    match ty {
        "bool" => &[
            "@bool@ AND @bool@",
            "@bool@ OR @bool@",
            "NOT @bool@",
            "@bool@ IS NOT TRUE",
            "@int@ < @int@",
            "@int@ IN (@int@, 3)",
            "@text@ = @text@",
            "@text@ IS DISTINCT FROM @text@",
            "@text@ COLLATE \"C\" < 'b'",
            "@public.citext@ = @public.citext@",
            "@public.citext@ <> @text@",
            "@public.citext@ IS NOT DISTINCT FROM @public.citext@",
            "CASE @public.citext@ WHEN @public.citext@ THEN true ELSE @bool@ END",
            "(@public.citext@, @int@) <> (@public.citext@, @int@)",
            "auth.jwt() -> 'groups' ? @text@",
            "@text@ IN (SELECT jsonb_array_elements_text(auth.jwt() -> 'groups'))",
            "@int@ IN (SELECT m.team FROM public.members m WHERE m.owner = auth.uid() AND m.open)",
            "@int@ NOT IN (SELECT m.id FROM public.guarded m WHERE m.name = auth.email())",
            "EXISTS (SELECT FROM public.links l WHERE l.target = @int@ AND l.person = auth.uid())",
        ],
        "int" => {
            &["@int@ - @int@", "coalesce(@int@, @int@)", "length(@text@)", "CASE WHEN @bool@ THEN @int@ END"]
        }
        "text" => &[
            "lower(@text@)",
            "nullif(@text@, '')",
            "coalesce(@text@, @text@)",
            "@text@ || @text@",
            "@int@::text",
        ],
        _ => &["@public.citext@"],
    }
}

struct Author {
    random: StdRng,
    functions: Vec<String>,
}

impl Author {
    /// `names` are the columns or the parameters that it can use, with their types.
    fn expression(&mut self, ty: &str, names: &[(&str, &str)], depth: u32) -> String {
        let named = Vec::from_iter(names.iter().filter(|it| it.1 == ty).map(|it| it.0));
        let expression = match depth {
            0 if !named.is_empty() && self.random.random_bool(0.6) => self.pick(&named).into(),
            0 => self.pick(constants(ty)).into(),
            _ if self.random.random_bool(0.25) => self.call(ty, names, depth),
            _ => String::from_iter(self.pick(operations(ty)).split('@').enumerate().map(|(place, part)| {
                let depth = self.random.random_range(0..depth);
                if place % 2 == 0 { part.into() } else { self.expression(part, names, depth) }
            })),
        };
        format!("({expression})")
    }

    /// Makes a function, and calls it.
    fn call(&mut self, result: &str, names: &[(&str, &str)], depth: u32) -> String {
        let [first, second] = [(); 2].map(|()| self.pick(&["bool", "int", "text", "public.citext"]));
        let name = self.pick(&["a", "a", "team", "name", "found"]);
        let value = self.expression(result, &[(name, first), ("b", second), ("$2", second)], depth - 1);
        let body = match self.random.random_range(0..3) {
            0 => format!("RETURN {value}"),
            1 => format!("LANGUAGE sql AS $f$ SELECT {value} $f$"),
            _ => format!("LANGUAGE plpgsql AS $f$ BEGIN RETURN {value}; END $f$"),
        };
        let default = self.expression(if second == "public.citext" { "text" } else { second }, &[], 0);
        let options =
            self.pick(&["", "SECURITY DEFINER", "SET search_path = ''", "SET search_path = public"]);
        let function = format!("public.f{}", self.functions.len());
        self.functions.push(format!(
            "CREATE FUNCTION {function}({name} {first}, b {second} DEFAULT {}) RETURNS {result} STABLE {options} {body}",
            default.replace("SELECT", "")
        ));
        let given = &[first, second][..self.random.random_range(1..=2)];
        format!(
            "{function}({})",
            Vec::from_iter(given.iter().map(|ty| self.expression(ty, names, 0))).join(", ")
        )
    }

    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        choices.choose(&mut self.random).unwrap()
    }
}

#[tokio::test]
async fn random_policies_give_the_same_rows_or_are_left_out() {
    let seed = std::env::var("SV_POLICY_SEED").map_or(1, |it| it.parse().unwrap());
    let mut author = Author { random: StdRng::seed_from_u64(seed), functions: Vec::new() };
    let columns =
        [("open", "bool"), ("team", "int"), ("name", "text"), ("code", "text"), ("label", "public.citext")];
    let policies = Vec::from_iter(
        (0..TABLES).map(|number| (format!("t{number}"), author.expression("bool", &columns, 3))),
    );
    let policies = Vec::from_iter(policies.iter().map(|(name, policy)| (&**name, &**policy)));
    let schema = format!(
        "CALL guard('guarded', 'open OR owner = auth.uid()');
        CREATE TABLE links (person uuid PRIMARY KEY, target int); INSERT INTO links SELECT id, team FROM users;\n{}",
        author.functions.join(";\n")
    );
    println!("{schema}");
    let left_out = assert_exact(&database(&schema, &policies).await, &policies).await;
    println!("{}", left_out.join("\n"));
    assert!(left_out.len() < TABLES / 2, "too few policies were compared");
}
