# The refusal for a role's time zone named no role

A model's second reading of [the fix for time zones](filters-ignore-the-databases-time-zone.md) found it. A model's test of the operator's tools at `a105ae6d` found the failing check, with `runbooks/check-against-rls-fails-if-a-writer-has-a-zone`.

- **How it showed.** A filter that depends on the zone got a 400 because of "a role that can write". The operator had to find which, and what to change. `shapes check --against-rls` failed in such a database whatever its shapes were.
- **Cause.** The engine collected only the roles' zones. The check took that description for a zone's name, and tried to set it.
- **Fix.** The refusal names one such role, and gives the `ALTER ROLE` command that ends it. The check asks for the zone without the other roles.
- **Cost.** Whoever may send such a filter learns the names of that role and of the database.
- **Tests.** `the_zone_of_a_role_that_writes_counts_and_that_of_one_that_only_reads_does_not` runs the command that the refusal gives. `imported_policies_give_each_user_the_same_rows_and_drift_is_noticed` makes the check beside such a role, and fails if the check is given the description again.
