#pragma once

#include "protocol/log/etcd_scrub.hpp"
#include "world/process.hpp"

namespace tickgrid::sim {

/// Damages the databases of etcd's members, and repairs them as their supervisors would. Each kind of damage returns
/// whether it could be done.
class EtcdRot {
 public:
  explicit EtcdRot(World& world) : world_(world), random_(world.random), etcd_(world.etcd) {}

  /// Corrupts the base or an entry, on one member or on several.
  bool change_value();
  bool rename_or_lose_key();
  /// Corrupts a member's head, so that it fails its checksum. From then on the member refuses every write.
  bool change_head();
  /// The member has an earlier head again, or none, as etcd does after a restart if a key's last revision has rotted.
  bool turn_member_back(const Etcd::Contents& older);

  /// Names a member that its supervisor should have repaired and has not. It is empty if there is none.
  std::string unrepaired() const;
  /// A supervisor scrubs for ever, but this stops once all are sound. A renamed key can count as damage only later.
  void scrub_if_damaged() {
    if (!unrepaired().empty()) scrub_later();
  }

 private:
  bool damage_log(void (EtcdRot::*damage)(Etcd::Contents&, const std::string& key));
  void change(Etcd::Contents& contents, const std::string& key);
  void rename_or_lose(Etcd::Contents& contents, const std::string& key);
  void flip_bit(std::string& text, std::size_t from = 0);
  bool has_true_head(const Etcd::Member& member) const;

  void scrub_later();
  void scrub();
  void rebuild(Etcd::Member& member, const Etcd::Member& donor);
  std::vector<std::optional<MemberSample>> sample() const;

  World& world_;
  Random& random_;
  Etcd& etcd_;
  bool scrubbing_ = false;
};

}  // namespace tickgrid::sim
