// Usage: limits_bench POOL WRITERS FIELDS BOXES CELLS. Writes one step of the simulation `limits`, in which
// each writer has so many boxes of each field. A box's cells all hold its position among the field's boxes.
#include <iostream>
#include <tidepool/tidepool.hpp>

int main(int argc, char** argv) try {
  if (argc != 6) return 2;
  const tidepool::Pool pool(argv[1]);
  const int64_t writers = std::stoll(argv[2]);
  const int64_t fields = std::stoll(argv[3]);
  const int64_t boxes = std::stoll(argv[4]);
  const int64_t cells = std::stoll(argv[5]);
  std::vector<int32_t> values(cells);
  for (int64_t writer = 0; writer < writers; ++writer) {
    const auto step = pool.open({.name = "limits", .run = "0", .writer = writer, .writers = writers}).step(0);
    for (int64_t number = 0; number < fields; ++number) {
      const tidepool::Field field{.name = std::to_string(number), .shape = {writers * boxes * cells}};
      for (int64_t box = writer * boxes; box < (writer + 1) * boxes; ++box) {
        values.assign(cells, static_cast<int32_t>(box));
        step.put(field, {box * cells}, tidepool::Array(values.data(), {cells}));
      }
    }
    step.submit();
  }
  pool.close();
} catch (const tidepool::Error& error) {
  std::cout << error.what();
}
