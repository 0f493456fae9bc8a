# Regular expressions

## The problem

Patterns were handed to the `regex` crate after a few escapes had been translated. That crate
follows Perl, and PostgreSQL does not. Comparing the two showed four kinds of wrong answer:

| expression | PostgreSQL | we gave |
| --- | --- | --- |
| `regexp_substr('ab', 'a\|ab')` | `ab`, the longest match | `a` |
| `regexp_match('abc123def', '(.*?)(\d+)(.*)')` | `{abc,1,""}`: the first quantifier makes the whole match shortest | `{abc,123,def}` |
| `regexp_replace('abc', '.*', 'x', 'g')` | `xx`: an empty match may follow a match | `x` |
| `'è' ~ '[[:alnum:]]'` | true | false |

The tests missed them because their patterns were all unambiguous, and their texts ASCII.

## Options

1. **Keep the translation, and refuse every pattern on which the two might differ.** Not built: the
   usual pattern for a URL's host, `^https?://(?:www\.)?([^/]+)/.*$`, is ambiguous.
2. **A backtracking matcher.** It could also do back-references, but its time is exponential. Not
   built.
3. **Our own parser and rules, over the automata of `regex-automata`.** Taken. An ordinary search
   finds where the match starts. A lazy DFA then reports every end, and the groups are found by
   scanning each part forwards and the rest backwards.
   [`regexp/mod.rs`](../crates/values/src/regexp/mod.rs) has the steps.

We expected to need a second, quick path for unambiguous patterns, and left it out: the one path
costs up to a fifth more than before. The URL's host cost 670 until the scan stopped paying for its
steps byte by byte.

| 500,000 URLs | before | after |
| --- | --- | --- |
| `~ 'ab[0-9]+c'` | 100 | 120 |
| the host, by `regexp_replace` with `\1` | 430 | 490 |
| `regexp_replace(u, '[^a-z]+', '', 'g')` | 860 | 980 |
| `substring(u FROM '(\d+)/(\w+)')` | 480 | 480 |
| `regexp_substr(u, '[0-9]+')` | 160 | 190 |

Processor milliseconds of all nodes, the least of five runs on a busy machine. These are development
builds: the libraries were optimized in both, and this crate only in the second, which favours the
second.

## Limits

One scan is linear, but a repeated group can need a scan for each character. So one text is allowed
2^28 steps plus 256 for each byte, and one pattern 64 MiB of automata. Beyond those, and for
back-references and look-around, the answer is `0A000`. The lazy DFA cannot tell a word's boundary
next to a character beyond ASCII, and a plain simulation of the NFA takes over there.

## Evidence

1,500 random patterns with nested groups, lazy and counted quantifiers and constraints were each run
on six texts through six functions, and 3,000 random strings of syntax were run as regular
expressions and for `SIMILAR TO`. PostgreSQL 15 gave the same answer or the same SQLSTATE for all of
them. Of 3,000 more patterns, PostgreSQL found one too complex, and one differed: at the end of a
branch, `(a){1,1}?` passes no preference up. That is now a test.

The classes were compared for the first 55,000 characters. Eight of the fourteen differ somewhere.
The differences that we looked at were characters that Unicode has added or reclassified since the
release that this machine's C library follows, such as U+0363 and U+1C89.
