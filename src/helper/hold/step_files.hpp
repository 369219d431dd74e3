// What holders put into a step's folder, and find there again. These calls block.
#pragma once

#include <map>
#include <set>

#include "common/format/pack.hpp"
#include "common/format/stripe.hpp"
#include "common/store/shards.hpp"
#include "helper/hold/messages.hpp"

namespace tp {

// Starts the name of every file that this life of a helper writes.
std::string prefix_of(Incarnation writer);
// For a file that any helper would write with the same bytes.
std::string name_by_contents(const Buffers& contents, std::string_view suffix);
// Ends the name of the file of each of a stripe's parities, so that one leads to the others.
std::string ending_of(const Stripe& stripe);

// A file that lands after its step was tidied is removed by its writer. One whose run is not in the store
// goes aside.
Result<> put_step_file(Store& store, const StepName& step, const std::string& name, const Buffers& contents);
// The same, as with Store::put_leaving().
Result<> put_step_file_leaving(Store& store, const StepName& step, const std::string& name,
                               const Buffers& contents, uint64_t leaves_free);

// Records that are read together: one block, or the wanted parts of one pack, since each lies all over it.
struct PackedTogether;

struct PackedBody {
  std::shared_ptr<PackedTogether> among;
  size_t position = 0;
  bool is_safe = false;  // Its pack is confirmed. Otherwise it serves only to rebuild others from.
};
using PackedBodies = std::map<RecordVersion, PackedBody>;

// Where those of `wanted` lie that are in packs whose names start with one of `prefixes`.
Result<PackedBodies> find_packed(Store& store, const StepName& step, const std::set<RecordVersion>& wanted,
                                 const std::set<std::string>& prefixes);
// The same, without asking the `silent` shards.
Result<PackedBodies> find_packed_but_on(Store& store, const StepName& step,
                                        const std::set<RecordVersion>& wanted,
                                        const std::set<std::string>& prefixes,
                                        const std::set<ShardId>& silent);
Result<Buffer> read_body(Store& store, const PackedBody& body);
// Those of `wanted` that are durable and intact in such a pack, or all if the step is published.
Result<std::set<RecordVersion>> find_safe(Store& store, const StepName& step,
                                          const std::set<RecordVersion>& wanted, const std::string& prefix);

// For a pack that was found by a listing, and that its writer has not told of. Gives its name if the store
// confirms it, and else checks it and writes it again as `new_name`. kCorrupt or kNotFound if it is of no
// use.
Result<std::string> vouched_pack(Store& store, const StepName& step, const std::string& name,
                                 const std::string& new_name);

// For a stripe that its holder left in the store: if the store has a parity for each of its records that it
// lacks, rebuilds those of `missing` into a pack of this name. True if it did.
Result<bool> rebuild_in_store(Store& store, const StepName& step, const std::string& stripe_name,
                              const std::set<RecordKey>& missing, const std::string& pack_name);

}  // namespace tp
