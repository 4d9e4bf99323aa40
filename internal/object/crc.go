package object

// combineCRCs returns the CRC of the concatenation of parts from their CRCs and sizes. For a CRC whose
// initial value equals its final XOR, crc(A‖B) = crc(A)·x^(8·len(B)) + crc(B), modulo the generator.
func combineCRCs(algorithm ChecksumAlgorithm, parts []Part) []byte {
	field := crcField{polynomial: algorithms[algorithm].polynomial, one: 1 << (8*algorithm.Size() - 1)}
	var combined, shift uint64
	shiftSize := int64(-1)
	for _, part := range parts {
		if part.Size != shiftSize {
			shift, shiftSize = field.computeShift(part.Size), part.Size
		}
		var crc uint64
		for _, digestByte := range part.Checksum.Digest {
			crc = crc<<8 | uint64(digestByte)
		}
		combined = field.multiply(combined, shift) ^ crc
	}
	digest := make([]byte, algorithm.Size())
	for index := range digest {
		digest[len(digest)-1-index] = byte(combined >> (8 * index))
	}
	return digest
}

// crcField is polynomial arithmetic modulo a generator, bit-reversed: the highest bit is the
// coefficient of x^0, and a right shift multiplies by x.
type crcField struct {
	polynomial, one uint64
}

func (f crcField) multiply(left, right uint64) uint64 {
	var product uint64
	for bit := f.one; bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ f.polynomial*(right&1)
	}
	return product
}

// computeShift returns x^(8·size) by repeated squaring.
func (f crcField) computeShift(size int64) uint64 {
	result := f.one
	for power := f.one >> 8; size > 0; size >>= 1 {
		if size&1 != 0 {
			result = f.multiply(result, power)
		}
		power = f.multiply(power, power)
	}
	return result
}
