/// Implements `Serialize` and `Deserialize` so that decoding checks the type's invariants. A
/// damaged file or message then gives an error, instead of a panic when the value is used.
///
/// The type must derive both traits with `#[serde(remote = "Self")]`, and have a method
/// `flaw(&self) -> Option<&'static str>` that describes a broken invariant if there is one. The
/// encoding is the derived one.
#[macro_export]
macro_rules! checked_when_decoded {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(
                &self,
                serializer: S,
            ) -> std::result::Result<S::Ok, S::Error> {
                <$type>::serialize(self, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(
                deserializer: D,
            ) -> std::result::Result<Self, D::Error> {
                let value = <$type>::deserialize(deserializer)?;
                match value.flaw() {
                    Some(flaw) => Err(serde::de::Error::custom(flaw)),
                    None => Ok(value),
                }
            }
        }
    };
}
