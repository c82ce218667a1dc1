add_nearcut_module(etcd nearcut_disk nearcut_net)
add_protobuf_sources(etcd etcd_log.proto snapshot.proto)
