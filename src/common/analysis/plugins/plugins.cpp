#include "common/analysis/plugins/plugins.hpp"

#include <tidepool/plugin.h>

#include <filesystem>

#include "common/analysis/kernels.hpp"
#include "common/analysis/plugins/host_process.hpp"

namespace tp::analysis {
namespace {

static_assert(offsetof(Box, stack) == offsetof(tidepool_plugin_chunk, values));
static_assert(kMaxNameBytes < sizeof(tidepool_plugin_field::name));

template <class T>
ByteSpan object_bytes(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

Result<std::string> plugin_file(const PluginJob& job) {
  const bool plain = std::ranges::all_of(job.name, [](unsigned char letter) {
    return letter < 128 && (std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.');
  });
  if (!plain) return fail(Code::kInvalid, "a plug-in's name has only letters, digits, '-', '_' and '.'");
  if (job.options.plugin_dir.empty()) {
    return fail(Code::kNotFound, "is not installed: the pool has no plug-in folder");
  }
  return (std::filesystem::path(job.options.plugin_dir) / (job.name + ".so")).string();
}

tidepool_plugin_field describe_field(const FieldSpec& spec, const Stats& stats) {
  tidepool_plugin_field field{};
  spec.name.copy(field.name, kMaxNameBytes);
  field.dimensions = spec.dimensions;
  field.value_size = size_of(spec.dtype);
  std::ranges::copy(spec.shape, field.shape);
  std::ranges::copy(spec.origin, field.origin);
  std::ranges::copy(spec.spacing, field.spacing);
  field.fill_value = spec.dtype == Dtype::kFloat32 ? fill_of<float>(spec) : fill_of<double>(spec);
  field.count = stats.count;
  field.min = stats.min;
  field.max = stats.max;
  field.mean = stats.mean;
  return field;
}

Result<> load_plugin(HostProcess& process, const PluginJob& job) {
  const Result<std::string> digest =
      plugin_file(job).and_then([&](const std::string& file) { return process.start(file); });
  if (!digest) return fail(digest.error());
  PluginBuild& build = *job.build;
  if (!build.digest.empty() && build.digest != *digest)
    return fail(Code::kNotFound, "is not installed in the build {}", build.digest);
  build.digest = *digest;
  if (build.is_loaded != nullptr) *build.is_loaded = true;
  return process.receive(0).map([](const std::string& /*nothing*/) {});
}

Result<> start_plugin(HostProcess& process, const PluginJob& job) {
  const Result<> loaded = load_plugin(process, job);
  if (loaded) return process.send(host::Message::kCreate, object_bytes(describe_field(job.field, job.stats)));
  if (loaded.error().code == Code::kNotFound || loaded.error().code == Code::kUnavailable)
    job.build->lack = loaded.error();
  return loaded;
}

Result<Json> parse_report(const std::string& text) {
  constexpr int kMaxDepth = 32;  // Writing JSON out recurses, here and in every reader.
  bool too_deep = false;
  const auto watch_depth = [&](int depth, Json::parse_event_t event, Json& /*value*/) {
    const bool opens =
        event == Json::parse_event_t::array_start || event == Json::parse_event_t::object_start;
    too_deep = too_deep || (opens && depth >= kMaxDepth);  // `depth` counts the levels around it.
    return !too_deep;
  };
  try {
    Json report = Json::parse(text, watch_depth);
    if (too_deep) return fail(Code::kInvalid, "reported JSON that is over {} levels deep", kMaxDepth);
    return Json{{"result", std::move(report)}};
  } catch (const Json::exception& error) {
    return fail(Code::kInvalid, "reported bad JSON: {:.300}", error.what());
  }
}

class PluginMapper final : public Mapper {
 public:
  explicit PluginMapper(const PluginJob& job)
      : job_(job), process_(job.options), started_(start_plugin(process_, job)) {}

  Result<> add(const Cells& cells) override {
    return started_.and_then([&] {
      return process_.send(host::Message::kMap, object_bytes(cells.box).first(offsetof(Box, stack)),
                           cells.bytes);
    });
  }

  Result<std::string> finish() override {
    return started_.and_then([&] { return process_.send(host::Message::kSave); }).and_then([&] {
      return process_.receive(TIDEPOOL_PLUGIN_MAX_SAVE_BYTES);
    });
  }

 private:
  PluginJob job_;
  HostProcess process_;
  Result<> started_;
};

// The host runs only within finish(): add() may be called from any thread, and with long waits between.
class PluginReducer final : public Reducer {
 public:
  explicit PluginReducer(PluginJob job) : job_(std::move(job)) {}

  Result<> add(std::string_view part) override {
    saved_bytes_ += part.size();
    if (saved_bytes_ > kMaxSavedBytesPerStep) {
      return fail(Code::kInvalid, "saved more than {} MiB over the step's shares",
                  kMaxSavedBytesPerStep >> 20);
    }
    saved_.emplace_back(part);
    return {};
  }

  Result<Json> finish(Attachments& /*attachments*/) override {
    std::ranges::sort(saved_);  // The order of arrival must not show in the report.
    HostProcess process(job_.options);
    Result<> sent = start_plugin(process, job_);
    for (const std::string& part : saved_) {
      if (sent) sent = process.send(host::Message::kMerge, bytes_of(part));
    }
    return sent.and_then([&] { return process.send(host::Message::kReport); })
        .and_then([&] { return process.receive(TIDEPOOL_PLUGIN_MAX_REPORT_BYTES); })
        .and_then(parse_report);
  }

 private:
  PluginJob job_;
  std::vector<std::string> saved_;
  size_t saved_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Mapper> plugin_mapper(const PluginJob& job) { return std::make_unique<PluginMapper>(job); }

std::unique_ptr<Reducer> plugin_reducer(const PluginJob& job) { return std::make_unique<PluginReducer>(job); }

}  // namespace tp::analysis
