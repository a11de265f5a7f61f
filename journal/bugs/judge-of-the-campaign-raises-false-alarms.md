# The judges raised false alarms

Independent checks at `1b899c60` and `202b8b06` met the first two, and a second reading met the third.

| how it showed | cause | fix | test |
|---|---|---|---|
| Seed 14011 of the campaign had two `WrongState`. | A 400 was tested against the history of the client's rows, which never had the migration. No history then fitted, and the last was reported. | A 400 is tested against the history of its moment. A history that ended with an invalid query excuses none after its end. If no history fits, the one that fitted longest is reported. | `a_400_is_judged_in_the_history_of_its_moment` |
| Seeds 13006 and 14006 of an independent checker had `NeedlessRefetch`. | A client that was catching up got a page after the stores had lost their disks, and counted as served since then. The campaign's judge had the same rule. | For `retention`, a client counts from its last `up-to-date`, or from its last transaction if that is later. | `a_refetch_is_judged_by_when_the_client_was_given_its_place` |
| Seed 7087 of the simulation was `Unrepeatable`. | A channel changes over to other access paths between any two transactions, and names the new handle at a later checkpoint. All that came before that checkpoint was filed under the new handle. The campaign's judge did the same. | Those transactions are filed under neither. The simulation requires one of the two orders, if it knows both. | `before_a_channel_names_a_new_handle_a_transaction_may_be_in_either_order`, `clients_are_compared_with_each_other` |

None of those seeds was run again. The first two records are gone, and a seed of the simulation replays on only one commit. The causes are from the summaries and the code, and the tests rebuild them by hand.
