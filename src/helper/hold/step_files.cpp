#include "helper/hold/step_files.hpp"

#include <mutex>

#include "common/format/layout.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/results.hpp"
#include "common/store/run_files.hpp"
#include "helper/hold/room_rule.hpp"
#include "helper/node/tidy.hpp"

namespace tp {

struct PackedTogether {
  std::string key;
  std::vector<PackEntry> entries;
  std::mutex mutex;
  Buffers bodies;  // Those that were read along with another, until they are asked for.
};

std::string name_by_contents(const Buffers& contents, std::string_view suffix) {
  std::vector<Digest> pieces(contents.size());
  std::ranges::transform(contents, pieces.begin(),
                         [](const Buffer& piece) { return digest_of(piece.span()); });
  const Digest digest = digest_of(std::as_bytes(std::span(pieces)));
  return fmt::format("{:016x}{:016x}{}", digest.high, digest.low, suffix);
}

std::string prefix_of(Incarnation writer) { return fmt::format("{:016x}-", static_cast<uint64_t>(writer)); }

std::string ending_of(const Stripe& stripe) {
  return fmt::format("-{:016x}{}", hash_of_records(stripe), layout::kStripeSuffix);
}

Result<> put_step_file(Store& store, const StepName& step, const std::string& name, const Buffers& contents) {
  return put_step_file_leaving(store, step, name, contents, 0);
}

Result<> put_step_file_leaving(Store& store, const StepName& step, const std::string& name,
                               const Buffers& contents, uint64_t leaves_free) {
  const auto put = [&](const std::string& key) {
    return put_in_room(store, step, key, contents, leaves_free);
  };
  return write_run_file(store, step.run, layout::step_file(step.run, step.step, name), put)
      .and_then([&](bool is_in_folder) { return is_in_folder ? tidy_if_published(store, step) : false; })
      .map([](bool /*published*/) {});
}

namespace {

// None if the pack is damaged or gone. After a loss every holder of parity reads most of a step's indexes, so
// it guesses low: a pack seldom has a hundred records that are large enough for a stripe.
Result<std::vector<PackEntry>> wanted_entries(Store& store, const std::string& pack,
                                              const std::set<RecordVersion>& wanted) {
  constexpr uint64_t kGuessBytes = uint64_t{64} << 10;
  const Result<std::vector<PackEntry>> index = read_pack_index(store, pack, kGuessBytes);
  std::vector<PackEntry> entries;
  if (!index && (index.error().code == Code::kCorrupt || index.error().code == Code::kNotFound))
    return entries;
  if (!index) return fail(index.error());
  std::ranges::copy_if(*index, std::back_inserter(entries),
                       [&](const PackEntry& entry) { return wanted.contains(version_of(entry.header)); });
  return entries;
}

Result<std::vector<StoreEntry>> list_but_on(Store& store, const std::string& folder,
                                            const std::set<ShardId>& silent) {
  Result<std::vector<ShardInfo>> shards = known_shards(store);
  if (!shards) return fail(shards.error());
  std::erase_if(*shards, [&](const ShardInfo& shard) { return silent.contains(shard.id); });
  std::vector<std::vector<StoreEntry>> listings(shards->size());
  const Result<> listed = store.overlap(shards->size(), [&](size_t index) {
    return list_on_shard(store, (*shards)[index].id, folder).map([&](std::vector<StoreEntry> files) {
      listings[index] = std::move(files);
    });
  });
  std::vector<StoreEntry> all;
  for (std::vector<StoreEntry>& files : listings) std::ranges::move(files, std::back_inserter(all));
  return listed.map([&] { return std::move(all); });
}

}  // namespace

Result<PackedBodies> find_packed(Store& store, const StepName& step, const std::set<RecordVersion>& wanted,
                                 const std::set<std::string>& prefixes) {
  return find_packed_but_on(store, step, wanted, prefixes, {});
}

Result<PackedBodies> find_packed_but_on(Store& store, const StepName& step,
                                        const std::set<RecordVersion>& wanted,
                                        const std::set<std::string>& prefixes,
                                        const std::set<ShardId>& silent) {
  const std::string folder = layout::step_folder(step.run, step.step);
  RunFolder own(store, step.run);  // A namesake may have blocks with the same digests.
  Result<std::vector<StoreEntry>> files =
      silent.empty() ? own.list(folder) : list_but_on(store, folder, silent);
  if (!files) return is_removal(files.error()) ? Result<PackedBodies>() : fail(files.error());
  std::erase_if(*files, [&](const StoreEntry& file) {
    const auto starts_it = [&](const std::string& prefix) { return file.name.starts_with(prefix); };
    return !file.is_file_ending(layout::kPackSuffix) || std::ranges::none_of(prefixes, starts_it);
  });
  struct Pack {
    std::string key;
    std::vector<PackEntry> entries;
    bool is_confirmed = false;
  };
  std::vector<Pack> packs(files->size());
  const Result<> read = store.overlap(files->size(), [&](size_t index) {
    Pack& pack = packs[index];
    pack.key = layout::step_file(step.run, step.step, (*files)[index].name);
    return wanted_entries(store, pack.key, wanted)
        .and_then([&](std::vector<PackEntry> some) {
          std::erase_if(some, [&](const PackEntry& entry) { return !entry.fits_in((*files)[index].size); });
          pack.entries = std::move(some);
          return pack.entries.empty() ? false : store.confirm(pack.key);
        })
        .map([&](bool is_confirmed) { pack.is_confirmed = is_confirmed; });
  });
  if (!read) return fail(read.error());
  std::ranges::stable_partition(packs, &Pack::is_confirmed);
  PackedBodies found;
  for (const Pack& pack : packs) {
    std::shared_ptr<PackedTogether> among;
    for (const PackEntry& entry : pack.entries) {
      const RecordVersion version = version_of(entry.header);
      if (found.contains(version)) continue;
      if (!among || !entry.spread) among = std::make_shared<PackedTogether>();
      among->key = pack.key;
      found.emplace(version, PackedBody{among, among->entries.size(), pack.is_confirmed});
      among->entries.push_back(entry);
    }
  }
  // A pack of an earlier release had only one name before its sync too. None of those names its shard.
  const auto may_be_earlier = [](const Pack& pack) {
    return !pack.entries.empty() && !shard_in_name(pack.key);
  };
  if (std::ranges::none_of(packs, may_be_earlier)) return found;
  return own.sync(folder).map([&] { return std::move(found); });
}

Result<Buffer> read_body(Store& store, const PackedBody& body) {
  PackedTogether& among = *body.among;
  const std::lock_guard lock(among.mutex);
  if (among.bodies.empty() || among.bodies[body.position].empty()) {
    Result<Buffers> bodies = read_packed_bodies(store, among.key, among.entries);
    if (!bodies) return fail(bodies.error());
    among.bodies = std::move(*bodies);
  }
  return std::exchange(among.bodies[body.position], {});
}

Result<std::set<RecordVersion>> find_safe(Store& store, const StepName& step,
                                          const std::set<RecordVersion>& wanted, const std::string& prefix) {
  const Result<bool> published = tidy_if_published(store, step);
  if (!published) return fail(published.error());
  if (*published) return wanted;
  return find_packed(store, step, wanted, {prefix}).map([&](const PackedBodies& packed) {
    std::set<RecordVersion> safe;
    for (const auto& [version, place] : packed) {
      if (!place.is_safe) continue;
      const Result<Buffer> body = read_body(store, place);
      if (body && check_body(place.among->entries[place.position].header, {*body})) safe.insert(version);
    }
    return safe;
  });
}

Result<std::string> vouched_pack(Store& store, const StepName& step, const std::string& name,
                                 const std::string& new_name) {
  const std::string key = layout::step_file(step.run, step.step, name);
  const Result<bool> is_confirmed = store.confirm(key);
  if (is_confirmed != false) return is_confirmed.map([&](bool /*is_confirmed*/) { return name; });
  return store.read_all(key)
      .and_then([&](const Buffer& bytes) {
        return check_pack(bytes).and_then([&] { return put_step_file(store, step, new_name, {bytes}); });
      })
      .map([&] { return new_name; });
}

namespace {

// Those that are intact.
Result<std::vector<Stripe>> read_other_parities(Store& store, const StepName& step, const std::string& name,
                                                const Stripe& stripe) {
  const Result<std::vector<StoreEntry>> files = store.list(layout::step_folder(step.run, step.step));
  if (!files) return fail(files.error());
  const std::string ending = ending_of(stripe);
  std::vector<Stripe> others;
  for (const StoreEntry& file : *files) {
    if (file.name == name || !file.is_file_ending(layout::kStripeSuffix)) continue;
    if (!name_on_shard(file.name, 0).ends_with(name_on_shard(ending, 0))) continue;
    const Result<Buffer> bytes = store.read_all(layout::step_file(step.run, step.step, file.name));
    if (!bytes) return fail(bytes.error());
    if (Result<Stripe> other = decode_stripe(*bytes)) others.push_back(std::move(*other));
  }
  return others;
}

}  // namespace

Result<bool> rebuild_in_store(Store& store, const StepName& step, const std::string& stripe_name,
                              const std::set<RecordKey>& missing, const std::string& pack_name) {
  const Result<Buffer> bytes = store.read_all(layout::step_file(step.run, step.step, stripe_name));
  if (!bytes) return fail(bytes.error());
  const Result<Stripe> stripe = decode_stripe(*bytes);
  if (!stripe) return false;
  std::vector<RecordVersion> versions;
  versions.reserve(stripe->members.size());
  for (const StripeMember& member : stripe->members) versions.push_back(version_of(member.header));
  const auto is_missing = [&](const RecordVersion& version) { return missing.contains(version.key); };
  if (std::ranges::none_of(versions, is_missing)) return false;
  const Result<PackedBodies> packed = find_packed(store, step, {versions.begin(), versions.end()}, {""});
  if (!packed) return fail(packed.error());
  Result<std::vector<Stripe>> others;
  if (packed->size() + 1 < versions.size()) others = read_other_parities(store, step, stripe_name, *stripe);
  if (!others) return fail(others.error());
  std::vector<Rebuilding> rebuildings;
  for (size_t i = 0; i < versions.size(); ++i) {
    if (!is_missing(versions[i]) || packed->contains(versions[i])) continue;
    rebuildings.emplace_back(*stripe, i);
    for (const Stripe& other : *others) rebuildings.back().add_parity(other);
  }
  if (rebuildings.empty() || packed->size() + 1 + others->size() < versions.size()) return false;
  for (const auto& [version, place] : *packed) {
    const Result<Buffer> body = read_body(store, place);
    if (!body) return fail(body.error());
    const size_t position = std::ranges::find(versions, version) - versions.begin();
    for (Rebuilding& rebuilding : rebuildings) rebuilding.add(position, {*body});
  }
  std::vector<Record> records;
  for (const Rebuilding& rebuilding : rebuildings) {
    if (Result<Record> record = rebuilding.finish()) records.push_back(std::move(*record));
  }
  if (records.empty()) return false;
  return put_step_file(store, step, pack_name, encode_pack(records)).map([] { return true; });
}

}  // namespace tp
