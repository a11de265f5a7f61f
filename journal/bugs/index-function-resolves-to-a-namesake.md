# A first sync lacked rows if an index's function could mean two others

A second model's reading of [the fix for names without a schema](index-with-a-function-makes-a-table-unreadable.md#names-without-a-schema) found it, with `index-function-resolves-to-a-namesake`. It was in no release.

- **How it showed.** A partial index of `shop.orders` called a function, which called `is_live` without a schema. Both `public` and `shop` had an `is_live`. On Postgres 15, a first sync got none of its 50 rows. At `e2cbe868` it got a 503.
- **Cause.** The application's search path found the one in `public`, and the engine's the one in `shop`. So the planner took the index to have another predicate, and looked in it for rows that were not there.
- **Fix.** The read gets no search path if any two schemas have different functions of a name that the table's functions may mean. Equal copies, as in a schema for each tenant, do not count. Nor does it get one if two schemas have a type of such a name, or the same operator.
- **Cost.** Such a table stays unreadable, even if the engine's guess would have been right. Each read of a table with an index on a function now splits those functions' bodies into words.
- **What is left.** A name that has a namesake among Postgres's own, such as an operator of `citext` that the engine's path lacks, is not checked, and was not at `e2cbe868`. One try got the right rows. A second model read the rule for operators and types, and found no wrong answer. Two equal operators anywhere in the database withhold the path, even if no index means them.
- **Test.** `an_indexs_function_that_could_mean_two_others_is_not_guessed` in the source's tests, and `nor_is_its_operator_or_its_type`. They assert the refusal, and only the script showed the missing rows.
