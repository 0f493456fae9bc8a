# A key with two slashes stops the loads of its folder

**Found by** an independent review of loads and exports, by a model.

**How it showed.** Beside `in/_logs//run.log`, a load of `in/*.csv` got `22023`, which blamed the
folder's name and hinted at credentials. So it did beside `in//`, `in/./x.csv` and a key with a
carriage return. S3 allows them all.

**Cause.** `object_store` fails a whole page of a listing if it cannot make a path of one key.

**Fix.** Only the error was mended. It now names the key, so that its owner can remove it. **The
refusal is open,** and no fix was tried.

**Test.** `test_an_unwanted_key_with_two_slashes_stops_no_load`, in `tests/open_bugs`, is expected
to fail.

**Cost.** None.
