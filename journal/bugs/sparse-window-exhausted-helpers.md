# A window over sparse boxes exhausted helpers, and filled holes

**Found** by the tester of open leads: one row and one column, 16 MiB in all, took each helper in turn past 1 GiB. The tester of windows saw holes become data, and a window's time grow with the square of its boxes.

**Cause.** The first step set a grid of tiles, and each tile that any box touched was planned, computed and stored whole. Each tile's read looked at all the step's boxes.

**Fix.** A window has the union of its steps' boxes, which `Cover` finds by halving space. Crossing boxes can make a number of pieces that is quadratic, so past 65,536 extra pieces it fills holes of up to 4,096 cells for each that it saves. Past 524,288 the window waits with an error. A batch picks its boxes once.

**Test.** `Cover.*` and `test_a_window_has_just_the_cells_of_its_steps`.

**Cost.** That limit.
