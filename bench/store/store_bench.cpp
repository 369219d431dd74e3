// Measures a store: writing packs, the check at start-up, reading blocks, and the tiling check.
#include <cmath>

#include "common/store/results.hpp"
#include "format/samples.hpp"
#include "format/uneven_boxes.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

struct Cost {
  double seconds = 0;
  double cpu_seconds = 0;  // Of this process, in user and kernel mode.
};

Cost cost_of(const std::function<void()>& work) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_began = std::clock();
  work();
  return {std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(),
          static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC};
}

// Eight writers store 384 MiB, in pieces as large as encoded chunks.
void write_packs(Store& store, const std::string& folder, size_t pack_kib) {
  constexpr int kWriters = 8;
  constexpr size_t kPieceBytes = 128 * 1024 - 3;
  const size_t packs = (size_t{48} << 10) / pack_kib;
  std::vector<Buffers> contents(kWriters);
  for (Buffers& pieces : contents) {
    while (pieces.size() < pack_kib / 128) pieces.emplace_back(std::string(kPieceBytes, 'x'));
  }
  const Cost write = cost_of([&] {
    at_once(kWriters, [&](int writer) {
      for (size_t pack = 0; pack < packs; ++pack) {
        must(store.put(fmt::format("{}/{}-{}-{}", folder, pack_kib, writer, pack), contents[writer]));
      }
    });
  });
  const double gigabytes = static_cast<double>(kWriters * packs * total_size(contents[0])) / 1e9;
  fmt::print("write {:6} KiB packs: {:5.2f} GB/s, {:.3f} CPU-s per GB\n", pack_kib, gigabytes / write.seconds,
             write.cpu_seconds / gigabytes);
}

void start_helpers(const std::string& location, int helpers) {
  const Cost cost = cost_of(
      [&] { at_once(helpers, [&](int) { must(check_exclusive_create(*must(open_store(location)))); }); });
  fmt::print("open and check, {} at once: {:.3f} s\n", helpers, cost.seconds);
}

void read_blocks(Store& store) {
  constexpr int kReads = 200;
  const Box box{.extent = {128, 128, 128}};
  std::mt19937 random(1);
  std::vector<float> values(box.cells());
  for (size_t cell = 0; cell < values.size(); ++cell) {
    values[cell] = std::sin(static_cast<float>(cell % 128) / 9) + static_cast<float>(random() % 100) * 1e-4F;
  }
  const Record record =
      encode_block({.bound = BoundKind::kAbsolute, .error = 2e-3}, 0, box, std::as_bytes(std::span(values)));
  const std::string key = "bench-" + random_name();
  must(store.put(key, record.body));
  const StoredBlock block{.box = box, .chunks = record.header.chunks};
  const auto raw_bytes = static_cast<double>(box.cells() * sizeof(float));
  for (const Box& target : {box, Box{.extent = {128, 256, 256}}}) {
    values.resize(target.cells());
    const Cost cost = cost_of([&] {
      for (int read = 0; read < kReads; ++read) {
        must(read_block(store, key, block, Dtype::kFloat32, target,
                        std::as_writable_bytes(std::span(values))));
      }
    });
    fmt::print("read a block (ratio {:.1f}) into {} array: {:.2f} GB per CPU-s\n",
               raw_bytes / static_cast<double>(total_size(record.body)),
               target == box ? "its own" : "a wider", kReads * raw_bytes / 1e9 / cost.cpu_seconds);
  }
  must(store.remove(key));
}

void check_tilings() {
  std::mt19937_64 random(1);
  const Extent shape{8192, 8192, 8192};
  for (const uint32_t count : {2000, 50'000, 500'000}) {
    std::vector<Box> boxes;
    cut_unevenly({.extent = shape}, count, random, boxes);
    const Cost cost = cost_of([&] { invariant(!tiling_of(shape, boxes, false), "the boxes tile"); });
    fmt::print("tiling of {} uneven boxes: {:.1f} ms\n", count, cost.cpu_seconds * 1e3);
  }
}

}  // namespace
}  // namespace tp

int main(int count, char** arguments) {
  if (count != 2) {
    fmt::print(stderr, "Usage: store_bench STORE\n");
    return 2;
  }
  const auto store = tp::must(tp::open_store(arguments[1]));
  const std::string folder = "bench-" + tp::random_name();
  for (const size_t pack_kib : {256, 1 << 10, 8 << 10, 48 << 10}) tp::write_packs(*store, folder, pack_kib);
  for (const int helpers : {1, 1000}) tp::start_helpers(arguments[1], helpers);
  tp::read_blocks(*store);
  tp::check_tilings();
  // Last, since ext4 without a journal is slow to make files just after others were deleted.
  for (const std::string& name : tp::names_in(*store, folder))
    tp::must(store->remove(fmt::format("{}/{}", folder, name)));
}
