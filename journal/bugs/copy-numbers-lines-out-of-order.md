# A long `COPY` numbered a `serial` column out of the order of its lines

**How it showed.** Of 100,000 lines, 99,998 got another line's number. Staging tables use such a
column to find a key's last line.

**Cause.** Up to eight blocks, or four pieces of files, were decoded at once, and each drew its own
defaults.

**Fix.** If a default draws from a sequence, they are decoded one after another.

**Test.** `a_serial_column_is_numbered_in_the_order_of_the_lines`.

**Cost.** Such a load decodes on one core. Other loads are unchanged. Not measured.
