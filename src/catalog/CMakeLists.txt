add_nearcut_module(catalog nearcut_net nearcut_storage)
add_protobuf_sources(catalog data_records.proto dataset.proto etcd_log.proto publication.proto
                     removal.proto snapshot.proto)
