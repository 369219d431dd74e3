#include "common/format/run_id.hpp"

#include "common/base/digest.hpp"

namespace tp {

void RunId::msgpack_unpack(const msgpack::object& object) {
  msgpack::type::make_define_array(name, run, uid).msgpack_unpack(object);
  if (object.via.array.size == 2 && !name.empty()) uid = uid_of_earlier_run(*this);
}

RunUid uid_of_earlier_run(const RunId& id) {
  return uid_from(checksum(bytes_of(id.run), checksum(bytes_of(id.name))));
}

std::string to_string(const RunId& id) { return id.name + '/' + id.run; }

Error removed_error(const RunId& run) {
  return {Code::kClosed,
          fmt::format("run {} has been removed from the store since it was opened; open it anew",
                      to_string(run))};
}

}  // namespace tp
