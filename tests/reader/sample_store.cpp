// sample_store FOLDER writes the simulations that sample.py describes.
#include "common/store/open.hpp"
#include "run_writer.hpp"

namespace tp::testing {
namespace {

Declaration jet(const std::string& run, int64_t first_step) {
  const FieldSpec rho{.name = "rho",
                      .shape = {12, 15, 20},
                      .blocks = 8,
                      .units = "kg m-3",
                      .origin = {1, 2, 3},
                      .spacing = {0.5, 0.25, 2}};
  FieldSpec u = rho;
  u.name = "u";
  u.shape[2] = 21;
  u.origin[2] = 2;
  u.dtype = Dtype::kFloat64;
  FieldSpec slow = rho;
  slow.name = "slow";
  slow.every = 2;
  FieldSpec sea = rho;
  sea.name = "sea";
  sea.dimensions = 2;
  sea.shape[0] = 1;
  sea.origin[0] = 0;
  sea.spacing[0] = 1;
  sea.blocks = 4;
  sea.holes = true;
  sea.fill_value = 1e20;
  const FieldSpec line{.name = "line", .dimensions = 1, .shape = {1, 1, 7}, .blocks = 2};
  return {{"jet", run}, first_step, 50, {rho, u, slow, sea, line}};
}

void write_jet(Store& store, const std::string& run, int64_t first_step, StepIndex steps, uint64_t sequence) {
  RunWriter writer(store, jet(run, first_step), sequence);
  for (StepIndex step = 0; step < steps; ++step) {
    const int64_t number = first_step + 50 * static_cast<int64_t>(step);
    const Buffer picture(std::string("\x89PNG\0picture", 12));
    writer.put(layout::step_file(writer.id(), step, "attached"), {picture});
    writer.publish(step, number + static_cast<int64_t>(sequence), [&](Manifest& manifest) {
      manifest.label = {3 * number, static_cast<double>(number) / 8};
      manifest.files.emplace_back("attached");
      FieldResult& rho = manifest.fields[1];
      rho.analysis_json = R"({"features": {"count": 3}})";
      rho.attachments.push_back({"slice-z.png", 1, 0, picture.size(), checksum(picture.span())});
    });
  }
  writer.close();
}

void write_awkward_names(Store& store) {
  Declaration declaration{{"../é <&\"> %41", "a/b"}};
  for (const char* name : {"x", "step", "..", "a/b", "é <&\"> ]]>"}) {
    declaration.fields.push_back({.name = name, .shape = {2, 3, 4}, .units = "µm"});
  }
  RunWriter(store, declaration).publish(0, 0);
}

void write_unfinished(Store& store) {
  RunWriter writer(
      store, {{"died", "0"}, 10, 5, {{.name = "t", .dimensions = 2, .shape = {1, 10, 15}, .blocks = 4}}});
  writer.publish(0, 0);
  const std::vector<Record> saved{writer.record(1, 0, 1), writer.record(1, 3, 1)};
  writer.pack("a.pack", {writer.record(1, 0, 99)});
  writer.pack("b.pack", saved);
  writer.snapshot(1, 1, saved);
}

}  // namespace
}  // namespace tp::testing

int main(int argc, char** argv) {
  using namespace tp::testing;
  tp::invariant(argc == 2, "the one argument is a folder");
  const std::unique_ptr<tp::Store> store = tp::open_store(argv[1]).value();
  write_jet(*store, "first", 0, 4, 1);
  write_jet(*store, "again", 100, 3, 2);
  write_awkward_names(*store);
  write_unfinished(*store);
  RunWriter(*store, {{"wide", "0"}, 0, 1, {{.name = "w", .shape = {70, 300, 310}, .blocks = 8}}})
      .publish(0, 0);
}
