package s3

const annotationDirectiveHeader = "x-amz-object-annotation-directive"

// No object has annotations, so a copy can both copy and exclude them. The AWS CLI asks for one or the other.
func init() {
	list := listProbeOperations(resourceObject, probe{
		name: "ListObjectAnnotations", action: "s3:ListObjectAnnotations", selector: "annotation", root: "ListObjectAnnotationsOutput",
		content:    "<Annotations></Annotations><AnnotationCount>0</AnnotationCount>",
		parameters: []string{"annotation-prefix", "max-annotation-results", "continuation-token"},
	})
	registerFeature(feature{
		operations: list,
		headers:    []headerRule{{names: []string{annotationDirectiveHeader}, isAllowed: allowOperations("CopyObject"), check: checkOneOf([]string{"COPY", "EXCLUDE"})}},
	})
}
