#include "hold/step_files.hpp"

#include <mutex>

#include "format/layout.hpp"
#include "format/stripe.hpp"
#include "hold/room_rule.hpp"
#include "node/tidy.hpp"
#include "store/packed_parts.hpp"
#include "store/results.hpp"
#include "store/run_files.hpp"

namespace tp {

struct PackedTogether {
  std::string key;
  std::vector<PackEntry> entries;
  std::mutex mutex;
  Buffers bodies;  // Those that were read along with another, until they are asked for.
};

std::string prefix_of(Incarnation writer) { return fmt::format("{:016x}-", static_cast<uint64_t>(writer)); }

Result<> put_step_file(Store& store, const StepName& step, const std::string& name, const Buffers& contents) {
  const auto put = [&](const std::string& key) { return put_in_room(store, step, key, contents); };
  return write_run_file(store, step.run, layout::step_file(step.run, step.step, name), put)
      .and_then([&](bool is_in_folder) { return is_in_folder ? tidy_if_published(store, step) : false; })
      .map([](bool /*published*/) {});
}

Result<PackedBodies> find_packed(Store& store, const StepName& step, const std::set<RecordVersion>& wanted,
                                 const std::set<std::string>& prefixes) {
  const std::string folder = layout::step_folder(step.run, step.step);
  const Result<std::vector<StoreEntry>> files = store.list(folder);
  if (!files) return fail(files.error());
  PackedBodies found;
  for (const StoreEntry& file : *files) {
    const auto starts_it = [&](const std::string& prefix) { return file.name.starts_with(prefix); };
    if (!file.is_file_ending(layout::kPackSuffix) || std::ranges::none_of(prefixes, starts_it)) continue;
    const std::string key = layout::step_file(step.run, step.step, file.name);
    const Result<std::vector<PackEntry>> index = read_pack_index(store, key);
    if (!index && (index.error().code == Code::kCorrupt || index.error().code == Code::kNotFound)) continue;
    if (!index) return fail(index.error());
    std::shared_ptr<PackedTogether> among;
    for (const PackEntry& entry : *index) {
      const RecordVersion version = version_of(entry.header);
      if (!wanted.contains(version) || found.contains(version)) continue;
      if (!among || !entry.spread) among = std::make_shared<PackedTogether>();
      among->key = key;
      found.emplace(version, PackedBody{among, among->entries.size()});
      among->entries.push_back(entry);
    }
  }
  if (found.empty()) return found;
  return store.sync(folder).map([&] { return std::move(found); });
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

Result<bool> rebuild_in_store(Store& store, const StepName& step, const std::string& stripe_name,
                              const std::set<RecordKey>& missing, const std::string& pack_name) {
  const Result<Buffer> bytes = store.read_all(layout::step_file(step.run, step.step, stripe_name));
  if (!bytes) return fail(bytes.error());
  const Result<Stripe> stripe = decode_stripe(*bytes);
  if (!stripe) return false;
  const auto lost = std::ranges::find_if(stripe->members, [&](const StripeMember& member) {
    return missing.contains(version_of(member.header).key);
  });
  if (lost == stripe->members.end()) return false;
  std::set<RecordVersion> siblings;
  for (const StripeMember& member : stripe->members) {
    if (&member == &*lost) continue;
    siblings.insert(version_of(member.header));
  }
  const Result<PackedBodies> packed = find_packed(store, step, siblings, {""});
  if (!packed) return fail(packed.error());
  if (packed->size() < siblings.size()) return false;
  Rebuilding rebuilding(*stripe, lost->header);
  for (const auto& [version, place] : *packed) {
    const Result<Buffer> body = read_body(store, place);
    if (!body) return fail(body.error());
    rebuilding.add({*body});
  }
  const Result<Record> record = rebuilding.finish();
  if (!record) return false;
  return put_step_file(store, step, pack_name, encode_pack({&*record, 1})).map([] { return true; });
}

}  // namespace tp
