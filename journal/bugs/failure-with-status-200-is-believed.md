# A store's failure with a status of `200` was taken for a success

**Found by** an independent review of loads and exports, by a model.

**How it showed.** A copy that was given up with an empty `200` left an export without one of its
files. A listing that was cut short and had no token gave a load only the first 1,000 files.
`SlowDown` in a `200` got two seconds of patience.

**Cause.** `object_store` takes any `200` whose root is not `Error` for a copy, and reads only the
token of a listing. Our retries went by the status.

**Fix.** `store/answers.rs` reads the body of each copy, completion and listing, beneath the
library. One that is unfinished, or reports a passing fault, is sent again. A listing that cannot be
continued fails. Backups use the same requests.

**Test.** `no_failure_with_a_status_of_200_is_taken_for_a_success`.

**Cost.** Each page of a listing is parsed twice. A store without `ListObjectsV2` cannot list over
one page.
