"""The protobuf messages in etcd's log and database, with the fields that mtfed reads."""

from typing import Any

from google.protobuf import descriptor_pb2, message_factory

_SCHEMA = {
    "Record": {"type": 1, "crc": 2, "data": 3},
    "Metadata": {"node_id": 1, "cluster_id": 2},
    "Entry": {"term": 2, "index": 3},
    "HardState": {"term": 1, "vote": 2, "commit": 3},
    "Snapshot": {"index": 1, "term": 2},
    "KeyValue": {"key": 1, "mod_revision": 3, "value": 5},
}
"""The field numbers of etcd's walpb, etcdserverpb, raftpb and mvccpb."""
_BYTES_FIELDS = ("data", "key", "value")
"""Every other field is an integer."""


def _create_message_classes() -> dict[str, Any]:
    field_types = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="wal.proto")
    for message_name, fields in _SCHEMA.items():
        message = file.message_type.add(name=message_name)
        for name, number in fields.items():
            field_type = field_types.TYPE_BYTES if name in _BYTES_FIELDS else field_types.TYPE_UINT64
            message.field.add(name=name, number=number, type=field_type, label=field_types.LABEL_OPTIONAL)
    return message_factory.GetMessages([file])


_classes = _create_message_classes()
Record, Metadata, Entry, HardState, Snapshot, KeyValue = (_classes[name] for name in _SCHEMA)
