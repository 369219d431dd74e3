#include "operator/load/record.hpp"

#include <charconv>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "operator/load/choices.hpp"

namespace tp::load {
namespace {

constexpr std::string_view kMagic = "tidepool-record";
constexpr int kVersion = 1;
constexpr size_t kHexDigits = 16;

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::invalid_argument(otherwise);
}

template <class T, class... Base>
T parse_number(std::string_view text, Base... base) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
  require(error == std::errc() && end == text.data() + text.size(), "a number is missing or malformed");
  return value;
}

// Takes a line's columns from left to right. Throws if one is malformed.
class Columns {
 public:
  explicit Columns(std::string_view line) : rest_(line) {}

  std::string_view text() {
    const std::string_view column = rest_.substr(0, rest_.find('\t'));
    rest_.remove_prefix(std::min(column.size() + 1, rest_.size()));
    return column;
  }
  template <class T>
  T number() {
    return parse_number<T>(text());
  }
  uint32_t below(uint32_t limit) {
    const auto value = number<uint32_t>();
    require(value < limit, "it names a simulation, rank, step or part that the workload does not have");
    return value;
  }

 private:
  std::string_view rest_;
};

Attempt parse_attempt(Columns& columns, const Workload& workload) {
  Attempt attempt;
  attempt.id.simulation = columns.below(workload.simulations);
  attempt.step = columns.below(workload.steps);
  attempt.id.rank = columns.below(workload.ranks_of(attempt.id.simulation));
  attempt.variant = columns.number<uint32_t>();
  attempt.resend = columns.number<uint32_t>() != 0;
  attempt.due = columns.number<Micros>();
  attempt.start = columns.number<Micros>();
  attempt.end = columns.number<Micros>();
  const std::optional<Answer> answer = choice_named<Answer>(columns.text());
  if (!answer) throw std::invalid_argument("the outcome is unknown");
  attempt.answer = *answer;
  const std::string_view digest = columns.text();
  require(digest.size() == 2 * kHexDigits, "the digest does not have 32 digits");
  attempt.digest = {parse_number<uint64_t>(digest.substr(0, kHexDigits), 16),
                    parse_number<uint64_t>(digest.substr(kHexDigits), 16)};
  attempt.reason = columns.text();
  return attempt;
}

std::string columns_of(const Attempt& attempt) {
  std::string reason = attempt.reason;
  std::ranges::replace_if(
      reason, [](unsigned char letter) { return letter < ' '; }, ' ');
  return fmt::format("\t{}\t{}\t{}\t{}\t{:d}\t{}\t{}\t{}\t{}\t{:016x}{:016x}\t{}\n", attempt.id.simulation,
                     attempt.step, attempt.id.rank, attempt.variant, attempt.resend, attempt.due,
                     attempt.start, attempt.end, choice_name(attempt.answer), attempt.digest.high,
                     attempt.digest.low, reason);
}

// Returns the file's part number.
uint32_t parse_header(Columns& columns, bool first_file, LoadRecord& record) {
  require(columns.text() == kMagic, "this is not a record of `tidepool generate`");
  require(columns.number<int>() == kVersion, "the record has another format version");
  const auto parts = columns.number<uint32_t>();
  const uint32_t part = columns.below(parts);
  const auto workload = nlohmann::json::parse(columns.text()).get<Workload>();
  if (const Result<> valid = check_workload(workload); !valid)
    throw std::invalid_argument(valid.error().message);
  require(
      first_file || (parts == record.parts && nlohmann::json(workload) == nlohmann::json(record.workload)),
      "its workload differs from that of the first record");
  require(std::ranges::count(record.finished_parts, part) == 0, "this part was given twice");
  record.workload = workload;
  record.parts = parts;
  return part;
}

void parse_line(Columns& columns, uint32_t part, LoadRecord& record) {
  const std::string_view kind = columns.text();
  if (kind == "attempt") {
    record.attempts.push_back(parse_attempt(columns, record.workload));
  } else if (kind == "part") {
    record.part_attempts.push_back(parse_attempt(columns, record.workload));
  } else if (kind == "visible") {
    record.sightings.push_back({columns.below(record.workload.simulations),
                                columns.below(record.workload.steps), columns.number<Micros>(),
                                parse_number<uint64_t>(columns.text(), 16)});
  } else if (kind == "spent") {
    record.uplinks_cpu_s += columns.number<double>();
    record.compressing_cpu_s += columns.number<double>();
  } else if (kind == "start") {
    record.start = columns.number<Micros>();
  } else {
    require(kind == "end", "the line is of an unknown kind");
    record.ranks_cpu_s += columns.number<double>();
    record.finished_parts.push_back(part);
  }
}

Result<> read_file(const std::filesystem::path& path, bool first_file, LoadRecord& record) {
  std::ifstream file(path);
  if (!file) return fail(Code::kNotFound, "cannot read {}: {}", path.string(), std::strerror(errno));
  const size_t finished_before = record.finished_parts.size();
  uint32_t part = 0;
  std::string line;
  for (size_t number = 1; std::getline(file, line); ++number) {
    try {
      Columns columns(line);
      if (number == 1) {
        part = parse_header(columns, first_file, record);
      } else {
        parse_line(columns, part, record);
      }
    } catch (const std::exception& error) {
      return fail(Code::kInvalid, "{}, line {}: {}", path.string(), number, error.what());
    }
  }
  if (record.finished_parts.size() != finished_before + 1) {
    return fail(Code::kInvalid, "{} is unfinished: its generator is still running, or failed", path.string());
  }
  return {};
}

auto step_key(const Attempt& attempt) { return std::tuple(attempt.id.simulation, attempt.step); }
auto block_key(const Attempt& attempt) {
  return std::tuple(attempt.id.simulation, attempt.step, attempt.id.rank);
}

template <class Key>
std::vector<Attempts> split(Attempts attempts, Key key) {
  std::vector<Attempts> runs;
  size_t first = 0;
  for (size_t i = 1; i <= attempts.size(); ++i) {
    if (i < attempts.size() && key(attempts[i]) == key(attempts[first])) continue;
    runs.push_back(attempts.subspan(first, i - first));
    first = i;
  }
  return runs;
}

}  // namespace

std::string header_line(const Workload& workload, const Part& part) {
  return fmt::format("{}\t{}\t{}\t{}\t{}\n", kMagic, kVersion, part.count, part.index,
                     nlohmann::json(workload).dump());
}

std::string start_line(Micros start) { return fmt::format("start\t{}\n", start); }

std::string attempt_line(const Attempt& attempt) { return "attempt" + columns_of(attempt); }
std::string part_line(const Attempt& attempt) { return "part" + columns_of(attempt); }

std::string sighting_line(const Sighting& sighting) {
  return fmt::format("visible\t{}\t{}\t{}\t{:016x}\n", sighting.simulation, sighting.step, sighting.time,
                     sighting.fingerprint);
}

std::string spent_line(double uplinks_cpu_s, double compressing_cpu_s) {
  return fmt::format("spent\t{:.3f}\t{:.3f}\n", uplinks_cpu_s, compressing_cpu_s);
}

std::string end_line(double ranks_cpu_s) { return fmt::format("end\t{:.3f}\n", ranks_cpu_s); }

Result<LoadRecord> read_records(std::span<const std::filesystem::path> files) {
  LoadRecord record;
  for (const std::filesystem::path& path : files) {
    if (auto read = read_file(path, &path == files.data(), record); !read) return fail(read.error());
  }
  std::ranges::stable_sort(record.attempts, {}, block_key);
  return record;
}

std::vector<Attempts> by_step(Attempts attempts) { return split(attempts, step_key); }
std::vector<Attempts> by_block(Attempts attempts) { return split(attempts, block_key); }

const Attempt* acknowledgement(Attempts block) {
  const auto found = std::ranges::find(block, Answer::kSaved, &Attempt::answer);
  return found == block.end() ? nullptr : &*found;
}

}  // namespace tp::load
