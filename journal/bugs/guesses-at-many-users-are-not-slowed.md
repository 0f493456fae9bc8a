# Guesses at many users were not slowed, and a flood crowded out the administrator

**Found by** the project's own records, as listed by an independent review of them, by a model.

**How it showed.** A guesser who tried each user once learned of a right password at once. From the
administrator's address, 2,048 sockets of one byte each closed a login that was under way, and a few
hundred guesses at that password kept the right one queueing for as many seconds as they pleased.

**Cause.** Failures were counted only for each user, and logins only for each address.

**Fix.** [The design](../before-login.md#a-shared-address) has three parts: an address that fails
for many users is slowed for all, logins are counted apart by how far they have got, and the
administrator's long password needs no turn.

**Test.** `a_guess_at_each_of_many_users_is_slowed_and_shuts_nobody_out`,
`only_a_long_password_of_the_administrator_passes_the_guesses_at_it` and
`a_flood_from_the_same_address_spares_the_login_of_the_administrator`.

**Cost.** Behind a proxy that a guesser shares, a user's first login at a gateway takes up to 3 s.
