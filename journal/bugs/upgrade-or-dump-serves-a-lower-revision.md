# After a major upgrade or a restored dump, a lower revision was served

Found by a second model's reading of [the same fix for physical copies](restore-elsewhere-serves-a-lower-revision.md). Its scripts are `upgrade-or-dump-serves-a-lower-revision` and `remade-database-serves-a-lower-revision`.

## How it showed

Containers had files with a `revision` and no `pool`. Their database went through `pg_upgrade`, or was restored from a dump, and the log was deleted, as the manual asks. A container of revision 1 then started first, and served its looser shape although revision 2 had replaced it. So it did if the log was kept and the database was made again without the engine's schema.

## Cause

The database has a new identity, so the former versions become hearsay, which contests only the files that it is related to. The earlier fix kept their revisions only for a physical copy.

## Fix

The leader keeps the revision alone of every version of the log that becomes hearsay, and of every such version in Postgres if there is no log. No node can serve those, so another deployment's dump still brings no shapes into force.

Such an entry no longer stands in the catalog for the lower revisions that it contests. Otherwise another deployment's revision 9 would keep this one's revision 2 out of the log, and revision 1 would be served wherever it agreed with 9.

## Cost

A new deployment on another's dump refuses the differing shapes if neither file has a pool and its own revision is lower. So does a deployment that takes its log to another database and lowers its revision. A signal does not end that. It must add a `pool` or raise its revision past the other, and its health check asks for the pool or a newer file.

## Tests

`a_revision_with_no_pool_outlasts_a_move_to_a_new_database_in_a_dump_or_in_the_log`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs), and `another_deployments_revision_hides_no_deploy_from_an_earlier_one`, in the model crate's `named_shapes.rs`.
