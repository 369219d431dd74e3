#include "common/pool/pool_file.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/pool/private_file.hpp"
#include "common/protocol/failures.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// Reads the settings of one table, and keeps the first problem that it meets.
class Settings {
 public:
  Settings(const toml::table& table, std::string& problem) : table_(table), problem_(problem) {}

  void allow_only(std::initializer_list<std::string_view> names) {
    for (const auto& [name, node] : table_) {
      if (std::ranges::find(names, name.str()) == names.end())
        complain(node, fmt::format("unknown setting \"{}\"", name.str()));
    }
  }

  std::string text(std::string_view name) {
    const toml::node* node = table_.get(name);
    if (node == nullptr) return {};
    if (!node->is_string()) complain(*node, fmt::format("\"{}\" must be text in quotes", name));
    return node->value_or(std::string());
  }

  // From 1, which is the default, to `most`.
  uint32_t count(std::string_view name, uint32_t most) {
    const toml::node* node = table_.get(name);
    if (node == nullptr) return 1;
    const int64_t value = node->value_exact<int64_t>().value_or(0);
    if (value < 1 || value > most)
      complain(*node, fmt::format("\"{}\" must be a whole number from 1 to {}, without quotes", name, most));
    return static_cast<uint32_t>(value);
  }

  std::vector<std::string> list(std::string_view name) {
    std::vector<std::string> items;
    const toml::node* node = table_.get(name);
    if (node == nullptr) return items;
    const toml::array* array = node->as_array();
    if (array == nullptr || (!array->empty() && !array->is_homogeneous(toml::node_type::string))) {
      complain(*node, fmt::format(R"("{}" must be a list of texts, such as ["a", "b"])", name));
      return items;
    }
    for (const toml::node& item : *array) items.push_back(item.value_or(std::string()));
    return items;
  }

 private:
  void complain(const toml::node& node, std::string_view what) {
    if (problem_.empty()) problem_ = fmt::format("line {}: {}", node.source().begin.line, what);
  }
  const toml::table& table_;
  std::string& problem_;
};

std::string resolve(const std::string& path, const fs::path& base) {
  return path.empty() ? path : fs::absolute(base / path).string();
}

void read_etcd(Settings etcd, const fs::path& base, PoolFile& pool) {
  etcd.allow_only({"endpoints", "prefix", "ca_file", "cert_file", "key_file", "user", "password_file"});
  pool.etcd_endpoints = etcd.list("endpoints");
  pool.etcd_prefix = etcd.text("prefix");
  if (pool.etcd_prefix.empty()) pool.etcd_prefix = "/tidepool/";
  pool.etcd_ca_file = resolve(etcd.text("ca_file"), base);
  pool.etcd_cert_file = resolve(etcd.text("cert_file"), base);
  pool.etcd_key_file = resolve(etcd.text("key_file"), base);
  pool.etcd_user = etcd.text("user");
  pool.etcd_password_file = resolve(etcd.text("password_file"), base);
}

Result<PoolFile> interpret(const toml::table& table, const fs::path& base) {
  if (table.empty()) return fail(Code::kInvalid, "it is empty. `tidepool token` or `init` writes one");
  std::string problem;
  Settings top(table, problem);
  top.allow_only(
      {"seeds", "store", "user", "serial", "key", "failures", "failures_changed", "level", "etcd"});
  PoolFile pool;
  pool.seeds = top.list("seeds");
  const Result<std::string> store = absolute_store(top.text("store"), base);
  if (!store) return fail(store.error());
  pool.store = *store;
  pool.credentials.user = top.text("user");
  pool.credentials.serial = top.count("serial", UINT32_MAX);
  pool.failures = top.count("failures", kMostFailures);
  if (table.contains("failures_changed")) pool.failures_changed = top.count("failures_changed", UINT32_MAX);
  pool.level = static_cast<uint8_t>(std::max<uint32_t>(top.count("level", UINT8_MAX), kFirstLevel));
  const Result<Key> key = key_from_hex(top.text("key"));
  if (const toml::table* etcd = table["etcd"].as_table()) {
    read_etcd(Settings(*etcd, problem), base, pool);
  } else if (table.contains("etcd")) {
    return fail(Code::kInvalid, "\"etcd\" must be a table, under the heading [etcd]");
  }
  if (!problem.empty()) return fail(Code::kInvalid, "{}", problem);
  if (pool.etcd_user.empty() != pool.etcd_password_file.empty())
    return fail(Code::kInvalid, R"(under [etcd], "user" and "password_file" go together)");
  if (!key) return fail(Code::kInvalid, "\"key\" must be 64 hexadecimal digits");
  pool.credentials.key = *key;
  if (pool.store.empty()) return fail(Code::kInvalid, "\"store\" is missing");
  if (pool.seeds.empty()) return fail(Code::kInvalid, "\"seeds\" must list at least one helper's address");
  for (const Address& seed : pool.seeds) {
    if (const Result<> valid = check_address(seed); !valid) return fail(valid.error());
  }
  return pool;
}

Result<toml::table> parse(const fs::path& file) {
  const Result<std::string> text = read_small_file(file);
  if (!text) return fail(text.error());
  // toml++ recurses once for each dot of a key, with no limit. Dots in values are counted too.
  constexpr ptrdiff_t kMostDots = 4096;
  if (std::ranges::count(*text, '.') > kMostDots)
    return fail(Code::kInvalid, "{} has over {} dots, far more than a pool file needs", file.string(),
                kMostDots);
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return fail(Code::kInvalid, "{}: line {}: {}", file.string(), error.source().begin.line,
                error.description());
  }
}

toml::array to_array(const std::vector<std::string>& items) {
  toml::array array;
  for (const std::string& item : items) array.push_back(item);
  return array;
}

void set_unless_empty(toml::table& table, std::string_view name, const std::string& value) {
  if (!value.empty()) table.insert(name, value);
}

void set_unless_default(toml::table& table, uint32_t failures, uint64_t changed) {
  if (changed != 0) table.insert("failures_changed", static_cast<int64_t>(changed));
  if (failures != 1) table.insert("failures", failures);
}

std::string text_of(const toml::table& table) {
  std::ostringstream text;
  text << "# A Tidepool pool file. It holds a key: keep it private.\n"
       << toml::toml_formatter(
              table, toml::format_flags::allow_unicode_strings | toml::format_flags::indent_array_elements)
       << '\n';
  return text.str();
}

// A link is followed before the file is read, so that only what has been read as a pool file is replaced.
fs::path target_of(const fs::path& file) {
  std::error_code error;
  const fs::path target = fs::is_symlink(file, error) ? fs::canonical(file, error) : file;
  return error ? file : target;
}

Result<> replace_list(const fs::path& path, std::string_view setting, const std::vector<std::string>& items) {
  const fs::path file = target_of(pool_file_path(path));
  Result<toml::table> table = parse(file);
  if (!table) return fail(table.error());
  toml::array* list = table->at_path(setting).as_array();
  if (list == nullptr) return fail(Code::kInvalid, "{} has no list \"{}\"", file.string(), setting);
  if (*list == to_array(items)) return {};
  *list = to_array(items);
  return rewrite_file(file, text_of(*table));
}

}  // namespace

fs::path pool_file_path(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored) ? path / "pool.toml" : path;
}

Result<std::string> absolute_store(const std::string& location, const fs::path& base) {
  const std::string_view scheme = location.starts_with("shards://") ? "shards://" : "";
  std::vector<std::string> places;
  if (scheme.empty()) {
    places.push_back(location);
  } else {
    for (const std::string_view shard : split_list(std::string_view(location).substr(scheme.size()), '|'))
      places.emplace_back(shard);
  }
  for (std::string& item : places) {
    const std::string role = !scheme.empty() && item.starts_with("catalog=") ? "catalog=" : "";
    const std::string place = item.substr(role.size());
    if (place.starts_with('~'))
      return fail(Code::kInvalid,
                  "the store \"{}\" begins with ~, which differs between accounts: give its full path",
                  place);
    if (place.find("://") == std::string::npos) item = role + resolve(place, base);
  }
  return fmt::format("{}{}", scheme, fmt::join(places, "|"));
}

Result<> check_address(const Address& address) {
  const bool has_both = !host_of(address).empty() && port_of(address).value_or(0) != 0;
  if (has_both && address.find_first_of(" \t/,") == std::string::npos) return {};
  return fail(Code::kInvalid, "\"{}\" is not an address of the form host:port", address);
}

Result<PoolFile> read_pool_file(const fs::path& path) {
  const fs::path file = pool_file_path(path);
  const Result<toml::table> table = parse(file);
  if (!table) return fail(table.error());
  Result<PoolFile> pool = interpret(*table, target_of(file).parent_path());
  if (!pool) return fail(Code::kInvalid, "{}: {}", file.string(), pool.error().message);
  return pool;
}

Result<> write_pool_file(const fs::path& file, const PoolFile& pool) {
  toml::table table{
      {"seeds", to_array(pool.seeds)}, {"store", pool.store}, {"key", key_to_hex(pool.credentials.key)}};
  set_unless_empty(table, "user", pool.credentials.user);
  if (pool.credentials.serial != 1) table.insert("serial", pool.credentials.serial);
  set_unless_default(table, pool.failures, pool.failures_changed);
  if (pool.level != kFirstLevel) table.insert("level", pool.level);
  if (!pool.etcd_endpoints.empty()) {
    toml::table etcd{{"endpoints", to_array(pool.etcd_endpoints)}};
    set_unless_empty(etcd, "prefix", pool.etcd_prefix);
    set_unless_empty(etcd, "ca_file", pool.etcd_ca_file);
    set_unless_empty(etcd, "cert_file", pool.etcd_cert_file);
    set_unless_empty(etcd, "key_file", pool.etcd_key_file);
    set_unless_empty(etcd, "user", pool.etcd_user);
    set_unless_empty(etcd, "password_file", pool.etcd_password_file);
    table.insert("etcd", std::move(etcd));
  }
  // Whoever could read another user's key, or a revoked one, must not be given this one.
  const fs::path target = target_of(file);
  const Result<PoolFile> old = read_pool_file(target);
  if (old && old->credentials.user == pool.credentials.user &&
      old->credentials.serial == pool.credentials.serial)
    return rewrite_file(target, text_of(table));
  return write_private_file(file, text_of(table));
}

Result<> replace_seeds(const fs::path& path, const std::vector<Address>& seeds) {
  return replace_list(path, "seeds", seeds);
}

Result<> replace_failures(const fs::path& path, uint32_t failures, uint64_t changed) {
  const fs::path file = target_of(pool_file_path(path));
  return parse(file).and_then([&](toml::table table) {
    table.erase("failures");
    table.erase("failures_changed");
    set_unless_default(table, failures, changed);
    return rewrite_file(file, text_of(table));
  });
}

Result<> replace_level(const fs::path& path, uint8_t level) {
  const fs::path file = target_of(pool_file_path(path));
  return parse(file).and_then([&](toml::table table) {
    table.insert_or_assign("level", level);
    return rewrite_file(file, text_of(table));
  });
}

Result<> replace_etcd_endpoints(const fs::path& path, const std::vector<std::string>& endpoints) {
  return replace_list(path, "etcd.endpoints", endpoints);
}

}  // namespace tp
