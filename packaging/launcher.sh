#!/bin/sh
# Runs nearcut from the relocatable archive, with its own etcd and units database.
prefix="$(dirname "$(dirname "$(readlink -f "$0")")")"
export UDUNITS2_XML_PATH="$prefix/share/udunits/udunits2.xml" PATH="$prefix/libexec:$PATH"
exec "$prefix/libexec/nearcut" "$@"
