#include "helper/ledger/drained_marks.hpp"

#include "common/base/serial.hpp"

namespace tp {
namespace {

std::string drained_key(const PoolName& pool, const Identity& helper) {
  return fmt::format(".pools/drained/{:016x}",
                     checksum(bytes_of(serialize(std::tuple(pool.id, helper.id, helper.folder_id)))));
}

}  // namespace

Result<> mark_drained(Store& store, const PoolName& pool, const Identity& helper) {
  return store.put(drained_key(pool, helper), {});
}

Result<bool> has_drained(Store& store, const PoolName& pool, const Identity& member) {
  const Result<Buffer> mark = store.read_all(drained_key(pool, member));
  if (!mark && mark.error().code != Code::kNotFound) return fail(mark.error());
  return mark.has_value();
}

}  // namespace tp
