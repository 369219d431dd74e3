# Page rounds scalars

**Found by** a tester of the dashboard.

**How it shows.** The page rounds the scalar 123456789012, shows Inf and NaN alike, and gives 1+2j a mean of 1.5.

**Cause.** It shows a scalar as rounded statistics over all components.

**Not fixed.** `test_the_page_shows_every_digit_of_an_integer_scalar` is expected to fail.
