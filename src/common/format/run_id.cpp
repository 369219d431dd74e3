#include "common/format/run_id.hpp"

#include "common/base/digest.hpp"

namespace tp {
namespace {

std::string suffix_of(RunUid uid) { return fmt::format("~{:016x}", static_cast<uint64_t>(uid)); }

}  // namespace

void RunUid::msgpack_unpack(const msgpack::object& object) {
  if (object.type != msgpack::type::ARRAY) {
    *this = of_earlier_release(object.as<uint64_t>());
    return;
  }
  std::array<uint64_t, 1> number{};  // An empty array leaves it as it is.
  *this = RunUid(object.convert(number).front());
}

RunId with_uid_in_name(RunId id) {
  id.run += suffix_of(id.uid);
  return id;
}

RunId without_uid_in_name(RunId id) {
  const size_t tilde = id.run.rfind('~');
  if (tilde != std::string::npos && id.uid != RunUid::kUnknown && id.run.substr(tilde) == suffix_of(id.uid))
    id.run.resize(tilde);
  return id;
}

void RunId::msgpack_unpack(const msgpack::object& object) {
  msgpack::type::make_define_array(name, run, uid).msgpack_unpack(object);
  if (object.via.array.size == 2 && !name.empty()) uid = uid_of_earlier_run(*this);
}

RunUid uid_of_earlier_run(const RunId& id) {
  const uint64_t hash = checksum(bytes_of(without_uid_in_name(id).run), checksum(bytes_of(id.name)));
  return RunUid::of_earlier_release(std::max<uint64_t>(hash, 1));
}

std::string to_string(const RunId& id) { return id.name + '/' + id.run; }

Error removed_error(const RunId& run) {
  return {Code::kClosed,
          fmt::format("run {} has been removed from the store since it was opened; open it anew",
                      to_string(run))};
}

}  // namespace tp
