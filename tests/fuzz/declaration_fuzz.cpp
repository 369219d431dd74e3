// The input is a declaration, as a rank sends it.
#include "common/format/layout.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

void use(const Declaration& declaration) {
  static const Declaration other = sample_declaration();
  describe_difference(other, declaration);
  const auto again = deserialize<Declaration>(bytes_of(serialize(declaration))).and_then(normalize);
  invariant(again && describe_difference(declaration, *again).empty(), "a declaration agrees with its copy");
  const std::string folder = layout::escape(declaration.id.name);
  invariant(layout::is_file_name(folder) && layout::unescape(folder) == declaration.id.name,
            "a name stays in its folder");
  for (const int64_t step : {declaration.first_step, INT64_MIN, int64_t{0}, INT64_MAX}) {
    const auto index = declaration.index_of(step);
    if (!index) continue;
    invariant(declaration.step_number(*index) == step, "steps and indexes correspond");
    const Box whole{.extent = declaration.fields.front().shape};
    if (declaration.check_block(*index, 0, whole)) chunks_of(whole, declaration.fields.front().dtype);
  }
}

}  // namespace
}  // namespace tp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto declaration =
      tp::deserialize<tp::Declaration>(std::as_bytes(std::span(data, size))).and_then(tp::normalize);
  if (declaration) tp::use(*declaration);
  return 0;
}
