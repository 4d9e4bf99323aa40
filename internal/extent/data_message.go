package extent

import "google.golang.org/protobuf/encoding/protowire"

// SplitData implements rpc.DataMessage.
func (r *AppendRequest) SplitData() (head, data []byte, err error) {
	const dataFieldNumber = 15
	return splitData(r, &r.Data, dataFieldNumber)
}

// SplitData implements rpc.DataMessage.
func (r *ReplicaResponse) SplitData() (head, data []byte, err error) {
	const dataFieldNumber = 3
	return splitData(r, &r.Data, dataFieldNumber)
}

// SplitData implements rpc.DataMessage.
func (r *FragmentRequest) SplitData() (head, data []byte, err error) {
	const dataFieldNumber = 15
	return splitData(r, &r.Data, dataFieldNumber)
}

// SplitData implements rpc.DataMessage.
func (r *FragmentResponse) SplitData() (head, data []byte, err error) {
	const dataFieldNumber = 2
	return splitData(r, &r.Data, dataFieldNumber)
}

// splitData encodes the other fields of message, and then the tag and the length of field.
func splitData(message interface{ MarshalVT() ([]byte, error) }, field *[]byte, number protowire.Number) (head, data []byte, err error) {
	data, *field = *field, nil
	head, err = message.MarshalVT()
	*field = data
	return protowire.AppendVarint(protowire.AppendTag(head, number, protowire.BytesType), uint64(len(data))), data, err
}
