# A deposit for each metered read

## The problem

`source_bytes_per_user` counts what a store node reports that it has read from Postgres. A node that crashes or is cut off reports nothing, so [its reads were free](bugs/given-up-read-is-charged-to-nobody.md#cost).
The cluster's `huge_rows.rs` had an expected failure for it.

## The options

| option | why not, or why |
|---|---|
| Charge an estimate of the group's size, and correct it afterwards. | Not built. Statistics are averages, and the read that matters is the one of a group that is far larger. |
| Have the ingest leader, which does the reading, report to the serve node. | Not built. It needs a new call between two roles that share no read's identity, and the leader can crash too. |
| Charge a flat amount whenever a call fails. | It was turned down earlier, because it would refuse innocent users after every failure. It also counts nothing while a call to a silent node stays open. |
| **Hold a deposit from before the read until its last call has ended.** | Chosen. It is the flat charge, made small and made first. |

## What was built

Each open account holds an eighth of the user's budget. An account was already kept until the last call on its tab had ended, so the deposit is a count that existed. A call that ends in any way but its proper end forfeits the deposit, once for each read.
A user is refused only above a whole budget. So one who has spent nothing can lose eight reads at once and still go on, and nobody can have more than about eight lost reads a minute. The eighth is a judgement, and was not measured.

**It bounds how often a read goes unreported, and not its size.** A lost read of 2 GiB costs 8 MiB of the default budget. A user cannot make store nodes fail, so we left that.

A second reader agreed, with one reservation: the unreported bytes are still not known, so the new test asks less than the expected failure did. The permissions page says so.

## What went wrong

The first version also deleted the code that takes a charge from a page, whose comment says that it is for earlier builds. Three tests failed, because the model cluster's store nodes charge that way. It stayed.

## Tests

`known_issue_one_whose_store_node_is_cut_off_before_it_can_report_is_not` became `a_read_forfeits_its_deposit_only_if_a_store_node_is_cut_off_before_it_can_report`. It has the same workload. It requires the deposit, where the old one asked for the exact bytes, which no node knows.
A test in `quota.rs` shows that unsettled reads count.
