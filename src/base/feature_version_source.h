// A restore can lower a cluster's feature version while a client keeps running, so a client is no source of it.
#pragma once

namespace tercet {

// While it exists, its thread decodes a client's messages: observe_cluster_feature_version throws kConflict instead of
// raising the version.
class ClientMessageScope {
 public:
  ClientMessageScope();
  ClientMessageScope(const ClientMessageScope&) = delete;
  ClientMessageScope& operator=(const ClientMessageScope&) = delete;
  ~ClientMessageScope();
};

// The same for a message that servers send too, and so may come first: observe_cluster_feature_version does nothing.
class UnobservedVersionScope {
 public:
  UnobservedVersionScope();
  UnobservedVersionScope(const UnobservedVersionScope&) = delete;
  UnobservedVersionScope& operator=(const UnobservedVersionScope&) = delete;
  ~UnobservedVersionScope();
};

// Makes a client learn the version again, as at its start. No request may be in progress.
void forget_cluster_feature_version();

}  // namespace tercet
