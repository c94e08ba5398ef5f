// The database is a file of bbolt's. Its first two pages each name a root, and the newer one that is sound counts. The
// root is a B+ tree whose values are buckets, and each bucket is another tree. Free pages hold old values, so a search
// of the file's bytes would not do.
#include "etcd/files/database.hpp"

#include <unistd.h>

#include <boost/json/parse.hpp>
#include <stdexcept>

namespace tickgrid::etcd {
namespace {

constexpr u64 kBranch = 1;
constexpr u64 kLeaf = 2;
constexpr u32 kHoldsBucket = 1;
/// A damaged tree may have a loop.
constexpr u32 kMostDepth = 8;
/// The trees that are read here have only small values.
constexpr u32 kMostOverflow = 16;
constexpr u64 kPageBytes = 4 * KiB;

struct PageHeader {
  u64 id;
  std::uint16_t kind;
  std::uint16_t elements;
  /// How many more pages it takes.
  u32 overflow;
};

struct MetaPage {
  PageHeader header;
  u32 magic, version, page_bytes, flags;
  u64 root, sequence, free_list, pages, transaction, checksum;
};

/// In both, the key's offset counts from the element itself. A leaf's value follows its key.
struct BranchElement {
  u32 key_offset, key_bytes;
  u64 child;
};
struct LeafElement {
  u32 flags, key_offset, key_bytes, value_bytes;
};

/// A small bucket has no root, and its one page follows.
struct BucketHeader {
  u64 root, sequence;
};

/// Throws if the bytes end too soon.
template <typename T>
T value_at(std::string_view bytes, u64 offset = 0) {
  T value{};
  if (bytes.substr(offset).copy(reinterpret_cast<char*>(&value), sizeof value) != sizeof value)
    throw std::out_of_range("the page ends too soon");
  return value;
}

u64 fnv1a(std::string_view bytes) {
  u64 hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ u8(byte)) * 0x100000001b3;
  return hash;
}

/// Each of its functions throws if it does not find what it looks for.
class Database {
 public:
  explicit Database(const Path& path) : file_(os::open_to_read(path)) {}

  std::string get(std::string_view bucket_name, std::string_view key) const { return find(root_of(bucket_name), key); }

  /// Of a bucket that has only one leaf.
  std::vector<std::string> values(std::string_view bucket_name) const {
    const std::string node = root_of(bucket_name);
    const auto header = value_at<PageHeader>(node);
    if (header.kind != kLeaf) throw std::out_of_range("the bucket is too large");
    std::vector<std::string> all;
    for (u64 index = 0; index < header.elements; ++index) {
      const u64 at = sizeof(PageHeader) + index * sizeof(LeafElement);
      const auto element = value_at<LeafElement>(node, at);
      all.push_back(node.substr(at + element.key_offset + element.key_bytes, element.value_bytes));
    }
    return all;
  }

  /// etcd nests no buckets, so of the other trees' leaves only the heads matter.
  std::optional<u64> find_endless_page() const {
    const MetaPage meta = newest_meta();
    std::vector<std::pair<u64, bool>> unseen{{meta.root, true}};
    for (u64 seen = 0; !unseen.empty() && seen < meta.pages; ++seen) {
      const auto [id, lists_buckets] = unseen.back();
      unseen.pop_back();
      const auto header = value_at<PageHeader>(read(id, 1));
      if (id + header.overflow >= meta.pages) return id;
      if (header.kind != kBranch && !lists_buckets) continue;
      const std::string node = page(id);
      for (u64 index = 0; index < header.elements; ++index) {
        const u64 at = sizeof(PageHeader) + index * sizeof(LeafElement);
        if (header.kind == kBranch) {
          unseen.emplace_back(value_at<BranchElement>(node, at).child, lists_buckets);
        } else if (const auto element = value_at<LeafElement>(node, at); element.flags == kHoldsBucket) {
          const u64 bucket_root = value_at<BucketHeader>(node, at + element.key_offset + element.key_bytes).root;
          if (bucket_root != 0) unseen.emplace_back(bucket_root, false);
        }
      }
    }
    return std::nullopt;
  }

 private:
  std::string root_of(std::string_view bucket_name) const {
    const std::string bucket = find(page(newest_meta().root), bucket_name);
    const u64 bucket_root = value_at<BucketHeader>(bucket).root;
    return bucket_root == 0 ? bucket.substr(sizeof(BucketHeader)) : page(bucket_root);
  }

  std::string read(u64 first_page, u64 pages) const {
    std::string bytes(pages * kPageBytes, '\0');
    if (::pread(file_.get(), bytes.data(), bytes.size(), off_t(first_page * kPageBytes)) != std::ssize(bytes))
      throw std::out_of_range("the page cannot be read");
    return bytes;
  }

  std::string page(u64 id) const {
    return read(id, 1 + std::min(value_at<PageHeader>(read(id, 1)).overflow, kMostOverflow));
  }

  MetaPage newest_meta() const {
    std::optional<MetaPage> newest;
    for (const u64 id : {0, 1}) {
      const std::string bytes = read(id, 1);
      const auto meta = value_at<MetaPage>(bytes);
      const std::string summed = bytes.substr(sizeof(PageHeader), offsetof(MetaPage, checksum) - sizeof(PageHeader));
      if (fnv1a(summed) != meta.checksum || meta.page_bytes != kPageBytes) continue;
      if (!newest || meta.transaction > newest->transaction) newest = meta;
    }
    return newest.value();
  }

  std::string find(const std::string& node, std::string_view key, u32 depth = 0) const {
    const auto header = value_at<PageHeader>(node);
    // From the last, since a branch's key is the least of its child's.
    for (u64 index = header.elements; index-- > 0 && depth < kMostDepth;) {
      const u64 at = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header.kind == kBranch) {
        const auto element = value_at<BranchElement>(node, at);
        if (node.substr(at + element.key_offset, element.key_bytes) <= key)
          return find(page(element.child), key, depth + 1);
      } else if (header.kind == kLeaf) {
        const auto element = value_at<LeafElement>(node, at);
        if (node.substr(at + element.key_offset, element.key_bytes) == key)
          return node.substr(at + element.key_offset + element.key_bytes, element.value_bytes);
      }
    }
    throw std::out_of_range("there is no such key");
  }

  os::UniqueFd file_;
};

}  // namespace

u64 read_applied_index(const Path& database) try {
  return __builtin_bswap64(value_at<u64>(Database(database).get("meta", "consistent_index")));
} catch (const std::exception&) {
  return 0;  // That proves nothing, and etcd will judge the file for itself.
}

std::optional<u64> find_endless_page(const Path& database) try {
  return Database(database).find_endless_page();
} catch (const std::exception&) {
  return std::nullopt;
}

std::map<u64, std::string> read_peer_urls(const Path& database) try {
  std::map<u64, std::string> urls;
  for (const std::string& text : Database(database).values("members")) {
    const boost::json::value member = boost::json::parse(text);
    urls[member.at("id").to_number<u64>()] = member.at("peerURLs").at(0).as_string().c_str();
  }
  return urls;
} catch (const std::exception&) {
  return {};
}

std::string read_cluster_version(const Path& database) try {
  return Database(database).get("cluster", "clusterVersion");
} catch (const std::exception&) {
  return {};
}

}  // namespace tickgrid::etcd
