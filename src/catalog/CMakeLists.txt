add_nearcut_module(catalog nearcut_etcd nearcut_storage)
add_protobuf_sources(catalog records/data_records.proto records/dataset.proto records/removal.proto
                     records/detached_jobs.proto relay/relay.proto replication/catalog_changes.proto
                     replication/lease.proto replication/publication.proto)
link_pkg_config_packages(catalog libzstd)
