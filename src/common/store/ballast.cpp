#include "common/store/ballast.hpp"

#include <random>

#include "common/format/layout.hpp"
#include "common/store/forwarding_store.hpp"
#include "common/store/shards.hpp"

namespace tp {
namespace {

constexpr std::string_view kControlPiece = "control-";
// Several, since others on the file system may take the room of each as soon as it goes.
constexpr int kControlPieces = 8;
constexpr uint64_t kLeastPieceBytes = uint64_t{64} << 10;
constexpr uint64_t kMostPieceBytes = uint64_t{64} << 20;
constexpr uint64_t kNoiseBytes = uint64_t{1} << 20;
constexpr uint64_t kShardSkewBytes = uint64_t{96}
                                     << 20;  // Two packs may fall on a shard, however many there are.
constexpr int kMostSpendings = 4;            // For one write.

std::string piece_key(std::string_view name) { return fmt::format("{}/{}", kBallastFolder, name); }

// Random, and repeated only at odd distances, for stores that compress or deduplicate.
Result<> put_piece(Store& shard, std::string_view name, uint64_t bytes, uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint64_t stretch = std::min(bytes, kNoiseBytes);
  std::vector<uint64_t> words(2 * stretch / sizeof(uint64_t));
  std::ranges::generate(words, std::ref(random));
  const Buffer noise = Buffer::copy_of(std::as_bytes(std::span(words)));
  Buffers contents;
  for (uint64_t done = 0; done < bytes; done += stretch)
    contents.push_back(noise.slice(random() % stretch, std::min(stretch, bytes - done)));
  return shard.put(piece_key(name), contents);
}

bool lacks_piece(const std::vector<StoreEntry>& pieces, const std::string& name) {
  return std::ranges::find(pieces, name, &StoreEntry::name) == pieces.end();
}

using Pieces = std::vector<std::pair<std::string, uint64_t>>;

// Each name has one size, and a larger ballast has all the pieces of a smaller one.
Pieces missing_among(const std::vector<StoreEntry>& pieces, uint64_t bytes) {
  Pieces missing;
  for (uint64_t index = 0, size = kLeastPieceBytes, sum = 0; sum < bytes; ++index) {
    if (std::string name = fmt::format("steps-{}", index); lacks_piece(pieces, name))
      missing.emplace_back(std::move(name), size);
    sum += size;
    if (index % 2 == 1) size = std::min(2 * size, kMostPieceBytes);
  }
  return missing;
}

Result<bool> grow_in_shard(Store& shard, uint64_t bytes, uint64_t seed) {
  const Result<Pieces> missing = shard.list(kBallastFolder).map([&](const std::vector<StoreEntry>& pieces) {
    return missing_among(pieces, bytes);
  });
  if (!missing || missing->empty()) return missing.map([](const Pieces& /*none*/) { return true; });
  const auto& [name, size] = missing->front();
  return put_piece(shard, name, size, seed).map([] { return false; });
}

uint64_t share_of_a_shard(uint64_t bytes, size_t shards) {
  return std::min(bytes, bytes / shards + kShardSkewBytes);
}

// A catalog that lies apart from the shards takes no packs.
std::vector<Store*> parts_with_packs(Store& store) {
  std::vector<Store*> parts = store.parts();
  const Result<std::vector<ShardInfo>> table = known_shards(store);
  const auto is_also_catalog = [](const ShardInfo& one) {
    return one.has_catalog && one.state == ShardState::kActive;
  };
  if (parts.size() > 1 && table && std::ranges::none_of(*table, is_also_catalog)) parts.erase(parts.begin());
  return parts;
}

// The smallest pieces first. False if there was none.
Result<bool> spend_ballast(Store& shard, uint64_t bytes) {
  Result<std::vector<StoreEntry>> pieces = shard.list(kBallastFolder);
  if (!pieces) return fail(pieces.error());
  std::erase_if(*pieces, [](const StoreEntry& piece) { return !piece.is_file_ending(""); });
  std::ranges::stable_sort(*pieces, {}, &StoreEntry::size);
  uint64_t freed = 0;
  for (auto piece = pieces->begin(); piece != pieces->end() && freed <= bytes; freed += piece++->size) {
    if (const Result<> removed = shard.remove(piece_key(piece->name)); !removed) return fail(removed.error());
  }
  return !pieces->empty();
}

class BallastedStore final : public ForwardingStore {
 public:
  explicit BallastedStore(std::unique_ptr<Store> shard) : shard_(std::move(shard)) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return with_room(key, contents, [&] { return shard_->put(key, contents); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return with_room(key, contents, [&] { return shard_->create(key, contents); });
  }
  Result<bool> create_agreed(const std::string& key, const Buffers& contents) override {
    return with_room(key, contents, [&] { return shard_->create_agreed(key, contents); });
  }
  Result<std::optional<Buffer>> agree(const std::string& key, const Buffer& mine) override {
    return with_room(key, {mine}, [&] { return shard_->agree(key, mine); });
  }
  Result<bool> confirm(const std::string& key) override {
    return with_room(key, {}, [&] { return shard_->confirm(key); });
  }
  std::vector<Store*> parts() override { return {this}; }

 private:
  [[nodiscard]] Result<Store*> target() const override { return shard_.get(); }

  template <class Write>
  std::invoke_result_t<Write> with_room(const std::string& key, const Buffers& contents, const Write& write) {
    for (int spendings = 0;; ++spendings) {
      auto written = write();
      if (written || written.error().code != Code::kNoSpace || spendings == kMostSpendings) return written;
      const bool is_control = !key.ends_with(layout::kPackSuffix) && !key.ends_with(layout::kStripeSuffix) &&
                              !key.starts_with(kBallastFolder) && key != kRoomProbe;
      if (!is_control || !spend_ballast(*shard_, total_size(contents)).value_or(false)) return written;
    }
  }

  std::unique_ptr<Store> shard_;
};

}  // namespace

std::unique_ptr<Store> spending_ballast(std::unique_ptr<Store> shard) {
  return std::make_unique<BallastedStore>(std::move(shard));
}

Result<> restore_control_ballast(Store& store) {
  Result<> outcome;
  for (Store* shard : store.parts()) {
    const Result<std::vector<StoreEntry>> pieces = shard->list(kBallastFolder);
    Result<> restored = pieces.map([](const auto& /*pieces*/) {});
    for (int index = 0; restored && index < kControlPieces; ++index) {
      const std::string name = fmt::format("{}{}", kControlPiece, index);
      if (lacks_piece(*pieces, name)) restored = put_piece(*shard, name, kLeastPieceBytes, index);
    }
    if (outcome) outcome = restored;
  }
  return outcome;
}

// Shards may share a file system, so only the emptiest counts.
bool a_shard_has_free(Store& store, uint64_t bytes) {
  return store.parts().size() > 1 && std::ranges::any_of(parts_with_packs(store), [&](Store* shard) {
           const std::optional<StoreSpace> space = shard->space();
           return space && space->free_bytes >= bytes;
         });
}

// A pack goes wherever there is room, so the shards that are not full may have it all between them.
Result<bool> has_step_ballast_of(Store& store, uint64_t bytes) {
  std::vector<std::vector<StoreEntry>> listings;
  for (Store* shard : parts_with_packs(store)) {
    Result<std::vector<StoreEntry>> pieces = shard->list(kBallastFolder);
    if (!pieces) return fail(pieces.error());
    listings.push_back(std::move(*pieces));
  }
  for (size_t sharing = listings.size(); sharing > 0; --sharing) {
    const auto has_its_share = [&](const std::vector<StoreEntry>& pieces) {
      return missing_among(pieces, share_of_a_shard(bytes, sharing)).empty();
    };
    if (std::cmp_greater_equal(std::ranges::count_if(listings, has_its_share), sharing)) return true;
  }
  return false;
}

Result<bool> grow_step_ballast(Store& store, uint64_t bytes, uint64_t seed) {
  std::vector<Store*> shards = parts_with_packs(store);
  bool is_whole = true;
  for (size_t next = 0; next < shards.size();) {
    const Result<bool> had_enough =
        grow_in_shard(*shards[next], share_of_a_shard(bytes, shards.size()), seed);
    if (!had_enough && (had_enough.error().code != Code::kNoSpace || shards.size() == 1)) return had_enough;
    if (had_enough) {
      is_whole = is_whole && *had_enough;
      ++next;
    } else {
      shards.erase(shards.begin() + static_cast<ptrdiff_t>(std::exchange(next, 0)));
    }
  }
  return is_whole;
}

// The room is shown first. If it was that of dropped ballast, the listing that follows tells.
Result<bool> fits_beside_step_ballast(Store& store, uint64_t bytes, uint64_t ballast, uint64_t seed) {
  const std::string name = fmt::format("trial-{:016x}", seed);
  const uint64_t size = (bytes / sizeof(uint64_t) + 1) * sizeof(uint64_t);
  Result<bool> fits = false;
  for (Store* shard : parts_with_packs(store)) {
    fits = put_piece(*shard, name, size, seed).and_then([&] { return has_step_ballast_of(store, ballast); });
    if (const Result<> removed = shard->remove(piece_key(name)); !removed) return fail(removed.error());
    if (fits || fits.error().code != Code::kNoSpace) break;
  }
  return fits;
}

Result<bool> has_step_ballast(Store& store) {
  for (Store* shard : store.parts()) {
    Result<bool> has = shard->list(kBallastFolder).map([](const std::vector<StoreEntry>& pieces) {
      return std::ranges::any_of(
          pieces, [](const StoreEntry& piece) { return !piece.name.starts_with(kControlPiece); });
    });
    if (has != false) return has;
  }
  return false;
}

Result<> drop_step_ballast(Store& store) {
  for (Store* shard : store.parts()) {
    const Result<std::vector<StoreEntry>> pieces = shard->list(kBallastFolder);
    if (!pieces) return fail(pieces.error());
    for (const StoreEntry& piece : *pieces) {
      if (piece.name.starts_with(kControlPiece)) continue;
      if (Result<> removed = shard->remove(piece_key(piece.name)); !removed) return removed;
    }
  }
  return {};
}

Result<> drop_step_ballast_where_short(Store& store, uint64_t bytes) {
  for (Store* shard : store.parts()) {
    if (const std::optional<StoreSpace> space = shard->space(); !space || space->free_bytes >= bytes)
      continue;
    if (Result<> dropped = drop_step_ballast(*shard); !dropped) return dropped;
  }
  return {};
}

}  // namespace tp
