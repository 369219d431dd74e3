# Page rounds scalars

**Found by** a tester of the dashboard.

**How it shows.** The page rounds the scalar 123456789012, shows Inf and NaN alike, and gives 1+2j a mean of 1.5.

**Cause.** It shows a scalar as rounded statistics over all components.

**Fix.** The server sends a scalar as the text that `show` prints, so JavaScript never rounds it. A vector or complex field has statistics of its magnitude and of each part.

**Test.** `test_the_page_shows_a_scalar_as_it_is`, `test_the_page_keeps_components_apart`.
