# A slice was taken for down while it served through a peer

**How it showed.** In seed 10017000191 of `e1bd2daf`, a slice failed over to a worker whose machine
then began to lose 42% of its incoming packets. Eight seconds later two commits on a healthy gateway
got `58000`, although that slice had served the same gateway half a second before.

**Cause.** A request goes through a peer when the direct route is silent, but a ping does not. The
gateway's pings had gone unanswered for 7 s, so the slice's only current copy counted as absent.
From then on any request was refused once it had waited for 2 s, which is common on such a network.

**Fix.** The router notes when a slice last served a late or repeated request, by whatever route.
That counts for as long as the answer to a ping: 4 s, or 7 s if the evicted copy may take over. It
is kept by slice, since the peers that can reach a worker differ from slice to slice. Queries, whose
tasks go through no peer, do not use it.

**Tests.** `a_last_copy_that_answers_through_a_peer_is_not_taken_for_down`, and for the other side
`a_last_copy_that_has_answered_through_a_peer_is_still_found_down_in_time`. With this fix on
`e1bd2daf` the seed is the same run up to the refusal, and both transactions commit.

**Cost.** If a copy that could be reached only through a peer dies, requests are refused 4 or 7 s
after its last answer, as for any other copy. They used to be refused after 2 s.

**Limit.** A gateway that gets nothing from a slice by any route for that long still refuses it. It
cannot tell that from the loss of both copies.

**Second reader.** The time counts from the slice's last answer, so it does not add to the wait for
pings. With real processes and twelve clients, both workers of a slice were paused; one was killed
and the other then paused; and the survivor was paused and resumed three times before it stayed
paused. No request hung, and the slowest `58000` took 4.2 s.
